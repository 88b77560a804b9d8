#pragma once

#include <absl/time/time.h>

#include <nlohmann/json_fwd.hpp>

#include "base/time.h"
#include "dump/printable_text.h"

// Terminal text for values in the API's JSON.
namespace callcap {

// Returns object[key] as printable text: empty if it is absent or null, and comma-separated if it is an
// array.
std::string get_text(const nlohmann::ordered_json& object, const char* key);
// Returns 0 unless object[key] is an RFC 3339 time.
Timestamp get_timestamp(const nlohmann::ordered_json& object, const char* key);

// Returns the `start` and `end` of `object` in seconds since the start of the call.
std::string format_offsets(const nlohmann::ordered_json& object, const nlohmann::ordered_json& manifest);
std::string describe_gap(const nlohmann::ordered_json& gap);

// Such as "2027-01-05 14:30:15 CET".
std::string format_local_time(Timestamp time, absl::TimeZone zone);
// Such as "0:08" or "1:02:03".
std::string format_call_duration(Duration duration);
// Such as "1.5 MB".
std::string format_byte_count(double byte_count);

}  // namespace callcap
