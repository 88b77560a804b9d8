#pragma once

#include <nlohmann/json_fwd.hpp>

#include "proto/manifest.pb.h"

namespace callcap {

nlohmann::ordered_json make_media_path_json(const pb::Manifest& manifest);

}  // namespace callcap
