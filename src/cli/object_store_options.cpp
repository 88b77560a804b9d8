#include "cli/object_store_options.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "cli/option_types.h"
#include "object_store/s3_location.h"

namespace callcap {
namespace {

struct S3Option {
  const char* name;
  std::string S3Options::* field;
  const char* variable;
  const char* type_name;
  const char* description;
};

constexpr S3Option kS3Options[] = {
    {"--object-store-access-key-id", &S3Options::access_key_id, "AWS_ACCESS_KEY_ID", "ID", "Access key"},
    {"--object-store-secret-access-key", &S3Options::secret_access_key, "AWS_SECRET_ACCESS_KEY", "KEY",
     "Its secret; other users can read it on a command line"},
    {"--object-store-session-token", &S3Options::session_token, "AWS_SESSION_TOKEN", "TOKEN",
     "Token of temporary credentials"},
    {"--object-store-region", &S3Options::region, "AWS_REGION", "REGION", "Region of the bucket"},
    {"--object-store-endpoint", &S3Options::endpoint, "AWS_ENDPOINT_URL", "URL", "Service of an s3:// URL"},
    {"--object-store-ca-file", &S3Options::ca_file, "AWS_CA_BUNDLE", "FILE",
     "CAs of the service's certificate"},
};

}  // namespace

void add_object_store_options(CLI::App& command, NodeOptions& options) {
  command.option_defaults()->group("Object store, on all nodes with the store role or --http-listen");
  command
      .add_option("--object-store", options.object_store.url,
                  "S3 bucket for closed segments: s3://BUCKET[/PREFIX] or https://HOST/BUCKET[/PREFIX]")
      ->type_name("URL");
  add_duration_option(command, "--object-store-after", options.object_store_after, 0, 36500 * kDay,
                      "Age at which a closed segment moves there");
  for (const S3Option& option : kS3Options) {
    command
        .add_option(option.name, options.object_store.*option.field,
                    fmt::format("{} (default: ${})", option.description, option.variable))
        ->type_name(option.type_name);
  }
}

Status resolve_object_store_options(NodeOptions& options) {
  S3Options& s3 = options.object_store;
  // One file may configure all nodes, and a node that cannot read calls needs no access.
  if (s3.url.empty() || (!options.is_store && !options.http_endpoint)) {
    s3 = {};
    return absl::OkStatus();
  }
  absl::StripAsciiWhitespace(&s3.url);
  for (const S3Option& option : kS3Options) {
    std::string& value = s3.*option.field;
    if (const char* variable = std::getenv(option.variable); variable && value.empty()) value = variable;
    absl::StripAsciiWhitespace(&value);
    if (std::ranges::any_of(value, absl::ascii_iscntrl))
      return absl::InvalidArgumentError(fmt::format("{} has a control character", option.name));
  }
  if (s3.access_key_id.empty() || s3.secret_access_key.empty()) {
    return absl::InvalidArgumentError(
        "--object-store needs --object-store-access-key-id and --object-store-secret-access-key, or "
        "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment");
  }
  return parse_s3_location(s3).status();
}

}  // namespace callcap
