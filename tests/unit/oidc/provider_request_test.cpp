#include "oidc/provider_request.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <httplib.h>
#include <sched.h>
#include <sys/mount.h>

#include "base/files.h"
#include "cluster/credentials.h"
#include "oidc/authorization_flow.h"
#include "runtime/openssl.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

using testing::HasSubstr;

// Serves discovery, and refuses each token request with its body as the description.
class MockProvider {
 public:
  MockProvider() : server_(issue_server_certificate().c_str(), (directory_ + "/node/key.pem").c_str()) {
    options.issuer = fmt::format("https://127.0.0.1:{}", server_.bind_to_any_port("127.0.0.1"));
    options.client_id = "callcap";
    options.ca_file = directory_ + "/ca.pem";
    server_.Get("/.well-known/openid-configuration", [this](const auto&, httplib::Response& response) {
      const nlohmann::json body = {{"issuer", options.issuer},
                                   {"authorization_endpoint", options.issuer + "/authorize"},
                                   {"token_endpoint", options.issuer + "/token"}};
      response.set_content(body.dump(), "application/json");
    });
    server_.Post("/token", [](const httplib::Request& request, httplib::Response& response) {
      response.status = 400;
      response.set_content(
          nlohmann::json{{"error", "invalid_grant"}, {"error_description", request.body}}.dump(),
          "application/json");
    });
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~MockProvider() {
    server_.stop();
    thread_.join();
  }

  std::string get_token_refusal() const {
    SignIn sign_in{.verifier = "verifier", .code = "code"};
    const std::string url = make_authorization_url(options, sign_in).value();
    const size_t start = url.find("state=") + 6;
    sign_in.state = url.substr(start, url.find('&', start) - start);
    return get_message(identify_user(options, sign_in, 0).status());
  }

  OidcOptions options;

 private:
  std::string issue_server_certificate() const {
    CALLCAP_CHECK(create_cluster_credentials(directory_).ok());
    CALLCAP_CHECK(
        issue_certificate(directory_, "provider", {*parse_ip_address("127.0.0.1")}, {}, directory_ + "/node")
            .ok());
    return directory_ + "/node/cert.pem";
  }

  TemporaryDirectory temporary_directory_;
  std::string directory_ = temporary_directory_.get_path();
  httplib::SSLServer server_;
  std::thread thread_;
};

TEST(ProviderRequestTest, OnlyAPublicClientNamesItselfInTheTokenRequest) {
  MockProvider provider;
  EXPECT_THAT(provider.get_token_refusal(), HasSubstr("client_id=callcap"));
  provider.options.client_secret = "secret";
  EXPECT_THAT(provider.get_token_refusal(), AllOf(HasSubstr("code=code"), Not(HasSubstr("client_id"))));
}

// Makes `ca_file` the only CA in the system's directory, for the calling thread.
void replace_system_authorities(const std::string& ca_file) {
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  ASSERT_EQ(mount("tmpfs", "/etc/ssl/certs", "tmpfs", 0, nullptr), 0);
  const std::string text = read_text_file(ca_file).value();
  const OpenSslPointer<BIO, BIO_free_all> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  const OpenSslPointer<X509, X509_free> certificate(
      PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
  ASSERT_TRUE(
      write_text_file(fmt::format("/etc/ssl/certs/{:08x}.0", X509_subject_name_hash(certificate.get())), text)
          .ok());
}

TEST(ProviderRequestTest, CaFileExcludesTheAuthoritiesOfTheSystem) {
  const MockProvider provider;
  const MockProvider other;
  std::thread([&] {
    if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "a mount namespace needs root";
    ASSERT_NO_FATAL_FAILURE(replace_system_authorities(provider.options.ca_file));
    OidcOptions options = provider.options;
    const ProviderRequest request{options.issuer + "/.well-known/openid-configuration"};
    EXPECT_TRUE(send_provider_request(options, request).ok());
    options.ca_file = other.options.ca_file;
    EXPECT_FALSE(send_provider_request(options, request).ok());
  }).join();
}

}  // namespace
}  // namespace callcap
