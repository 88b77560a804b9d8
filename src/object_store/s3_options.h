#pragma once

#include <string>

namespace callcap {

// The options that start with --object-store. docs/operator/object-store.md describes them.
struct S3Options {
  std::string url;       // Empty if the node has no object store.
  std::string endpoint;  // For an s3:// URL. Empty for that of Amazon S3.
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string ca_file;  // Empty for the system's certificates.
};

}  // namespace callcap
