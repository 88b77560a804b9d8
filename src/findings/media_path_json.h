#pragma once

#include <nlohmann/json_fwd.hpp>

#include "proto/manifest.pb.h"

namespace callcap {

// Returns the text form of the endpoint in a protobuf field, or null if `encoded` is empty.
nlohmann::ordered_json make_endpoint_json(const std::string& encoded);

nlohmann::ordered_json make_media_path_json(const pb::Manifest& manifest);
// Returns null if the call has no T.38.
nlohmann::ordered_json make_fax_json(const pb::Manifest& manifest);

// Returns an empty object with capacity for many members. Growing an ordered_json copies all its members.
nlohmann::ordered_json make_large_json_object();

}  // namespace callcap
