"""A real OpenID Connect provider, Glewlwyd, with its own sign-in pages."""

import http.cookiejar
import json
import shutil
import sqlite3
import ssl
import urllib.request
from pathlib import Path

from voice_stack.hosts import Host

from tools.harness.processes import CALLCAP, run_command

PORT = 4593
CLIENT_ID = "callcap"
CLIENT_SECRET = "client-secret"
PASSWORD = "user-password"
PACKAGE_DIRECTORY = Path("/usr/share/glewlwyd")
SCHEMA_FILE = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
CONFIG = """
port={port}
bind_address="{address}"
external_url="{url}"
login_url="login.html"
api_prefix="api"
static_files_path="webapp/"
static_files_mime_types=({{extension=".html" mime_type="text/html"}},
  {{extension=".css" mime_type="text/css"}},
  {{extension=".js" mime_type="application/javascript"}}, {{extension=".json" mime_type="application/json"}})
log_mode="console"
log_level="INFO"
cookie_secure=1
session_key="GLEWLWYD2_SESSION_ID"
admin_scope="g_admin"
profile_scope="g_profile"
user_module_path="/usr/lib/glewlwyd/user"
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
use_secure_connection=true
secure_connection_key_file="tls/key.pem"
secure_connection_pem_file="tls/cert.pem"
hash_algorithm="SHA512"
database={{type="sqlite3" path="database"}}
"""


class IdentityProvider:
    """Listens on `address` of `namespace`, with a certificate from the CA in `credentials`."""

    def __init__(self, stack, namespace, address, credentials, directory):
        self.host = Host(stack, namespace, directory)
        self.url = f"https://{address}:{PORT}"
        self.issuer = f"{self.url}/api/oidc"
        run_command(
            CALLCAP,
            "issue-certificate",
            "--credentials",
            credentials,
            "--name",
            "provider",
            "--address",
            address,
            "--output-directory",
            directory / "tls",
        )
        shutil.copytree(
            PACKAGE_DIRECTORY / "webapp", directory / "webapp", ignore=shutil.ignore_patterns("config.json")
        )
        shutil.copy(PACKAGE_DIRECTORY / "templates/config.json", directory / "webapp")
        groups_format = '"data-format":{"groups":{"multiple":true,"read":true,"write":true},"picture"'
        with sqlite3.connect(directory / "database") as database:
            database.executescript(SCHEMA_FILE.read_text().replace('"data-format":{"picture"', groups_format))
        (directory / "config").write_text(CONFIG.format(port=PORT, address=address, url=self.url))
        self.process = self.host.start_command("glewlwyd", "glewlwyd", "--config-file=config")
        self.host.wait_for_port(PORT)
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPCookieProcessor(http.cookiejar.CookieJar()),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=credentials / "ca.pem")),
        )
        self.post_json("auth/", {"username": "admin", "password": "password"})
        self.add_oidc_plugin()

    def post_json(self, path, body):
        headers = {"Content-Type": "application/json"}
        self.opener.open(
            urllib.request.Request(f"{self.url}/api/{path}", json.dumps(body).encode(), headers)
        ).close()

    def add_oidc_plugin(self):
        key_file = self.host.directory / "signing-key.pem"
        run_command("openssl", "genrsa", "-out", key_file, 2048)
        self.post_json(
            "mod/plugin/",
            {
                "module": "oidc",
                "name": "oidc",
                "display_name": "oidc",
                "parameters": {
                    "iss": self.issuer,
                    "jwt-type": "rsa",
                    "jwt-key-size": "256",
                    "key": key_file.read_text(),
                    "cert": run_command("openssl", "rsa", "-in", key_file, "-pubout").stdout,
                    "jwks-show": True,
                    "access-token-duration": 600,
                    "refresh-token-duration": 600,
                    "code-duration": 600,
                    "auth-type-code-enabled": True,
                    "auth-type-id-token-enabled": True,
                    "auth-type-token-enabled": False,
                    "auth-type-none-enabled": False,
                    "auth-type-password-enabled": False,
                    "auth-type-client-enabled": False,
                    "auth-type-refresh-enabled": False,
                    "pkce-allowed": True,
                    "pkce-required": True,
                    "allowed-scope": ["openid"],
                    "subject-type": "public",
                    "email-claim": "mandatory",
                    "claims": [
                        {"name": "groups", "user-property": "groups", "type": "string", "mandatory": True}
                    ],
                },
            },
        )

    def add_client(self, redirect_uris):
        self.post_json(
            "client/",
            {
                "client_id": CLIENT_ID,
                "name": CLIENT_ID,
                "confidential": True,
                "client_secret": CLIENT_SECRET,
                "password": CLIENT_SECRET,
                "token_endpoint_auth_method": ["client_secret_basic"],
                "enabled": True,
                "authorization_type": ["code"],
                "redirect_uri": redirect_uris,
                "scope": [],
            },
        )

    def add_user(self, name, groups, email=None):
        self.post_json(
            "user/",
            {
                "username": name,
                "name": name,
                "email": email or f"{name}@example.com",
                "enabled": True,
                "password": PASSWORD,
                "scope": ["openid", "g_profile"],
                "groups": groups,
            },
        )
