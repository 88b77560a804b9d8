#include "object_store/s3_location.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <regex>

namespace callcap {

StatusOr<S3Location> parse_s3_location(const S3Options& options) {
  const std::regex url_pattern(R"((s3|https?)://([-\w.:\[\]]+)((?:/[-\w.]*)*))");
  const std::regex amazon_host_pattern(
      R"((?:(.+)\.)?s3(?:[.-](?:dualstack\.)?([-a-z0-9]+))?\.amazonaws\.com)");
  // The URL is not repeated, because it may contain a password.
  const Status error = absl::InvalidArgumentError(
      "--object-store must be s3://BUCKET[/PREFIX] or http[s]://HOST[:PORT]/BUCKET[/PREFIX], without "
      "credentials, and with only letters, digits, '-', '_' and '.' in BUCKET and PREFIX");
  std::smatch url;
  if (!std::regex_match(options.url, url, url_pattern)) return error;
  const std::string host = url[2];
  std::vector<std::string> path = absl::StrSplit(url.str(3), '/', absl::SkipEmpty());
  if (std::ranges::count(path, ".") + std::ranges::count(path, "..") > 0) return error;

  S3Location location{.region = options.region.empty() ? "us-east-1" : options.region};
  std::smatch amazon_host;
  if (std::regex_match(host, amazon_host, amazon_host_pattern) && amazon_host[2].matched)
    location.region = amazon_host[2];
  if (url[1] == "s3") {
    location.bucket = host;
    // Amazon's certificate does not cover a host name with a dotted bucket.
    const std::string endpoint = options.endpoint.empty()
                                     ? fmt::format("https://s3.{}.amazonaws.com", location.region)
                                     : options.endpoint;
    location.bucket_url = fmt::format("{}/{}", std::string(absl::StripSuffix(endpoint, "/")), host);
  } else if (amazon_host[1].matched) {
    location.bucket = amazon_host[1];
    location.bucket_url = fmt::format("{}://{}", url.str(1), host);
  } else {
    if (path.empty()) return error;
    location.bucket = path.front();
    path.erase(path.begin());
    location.bucket_url = fmt::format("{}://{}/{}", url.str(1), host, location.bucket);
  }
  if (!path.empty()) location.prefix = absl::StrJoin(path, "/") + "/";
  return location;
}

}  // namespace callcap
