#pragma once

#include "base/status.h"
#include "object_store/s3_options.h"

namespace callcap {

struct S3Location {
  std::string bucket_url;  // Without a final slash.
  std::string bucket;
  std::string prefix;  // Empty, or with a final slash.
  std::string region;

  // Equal for all URLs of one bucket and prefix, because nodes may reach the service at different addresses.
  std::string get_name() const { return bucket + "/" + prefix; }
};

// Accepts s3://BUCKET/PREFIX, http(s)://HOST/BUCKET/PREFIX and Amazon's
// https://BUCKET.s3.REGION.amazonaws.com.
StatusOr<S3Location> parse_s3_location(const S3Options& options);

}  // namespace callcap
