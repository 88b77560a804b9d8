#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "proto/manifest.pb.h"

namespace callcap {

std::string_view get_state_name(pb::Manifest::State state);
// The root leg's status, or 0 while the call continues after that leg has failed.
uint32_t get_final_status(const pb::Manifest& manifest);

nlohmann::ordered_json make_gap_json(const pb::ManifestGap& gap);
// The public form of a manifest. It omits block locations and keys.
nlohmann::ordered_json make_manifest_json(const pb::Manifest& manifest);
// Returns make_manifest_json as indented text with a final newline.
std::string format_manifest_json(const pb::Manifest& manifest);

}  // namespace callcap
