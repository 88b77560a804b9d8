#include "client/text_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/time_units.h"

namespace callcap {
namespace {

std::string convert_to_text(const nlohmann::ordered_json& value) {
  if (value.is_null()) return "";
  if (!value.is_array()) return value.is_string() ? value.get<std::string>() : value.dump();
  std::vector<std::string> items;
  for (const nlohmann::ordered_json& item : value) items.push_back(convert_to_text(item));
  return fmt::to_string(fmt::join(items, ","));
}

}  // namespace

std::string get_text(const nlohmann::ordered_json& object, const char* key) {
  return object.contains(key) ? make_printable(convert_to_text(object.at(key))) : "";
}

Timestamp get_timestamp(const nlohmann::ordered_json& object, const char* key) {
  absl::Time time;
  return absl::ParseTime(absl::RFC3339_full, get_text(object, key), &time, nullptr) ? absl::ToUnixMicros(time)
                                                                                    : 0;
}

std::string format_offsets(const nlohmann::ordered_json& object, const nlohmann::ordered_json& manifest) {
  const auto get_offset = [&](const char* key) {
    return to_seconds(get_timestamp(object, key) - get_timestamp(manifest, "start"));
  };
  return fmt::format("{:.1f}-{:.1f} s", get_offset("start"), get_offset("end"));
}

std::string describe_gap(const nlohmann::ordered_json& gap) {
  const std::string message = get_text(gap, "message");
  return fmt::format("{} from {} to {}: {}{}", get_text(gap, "node"), get_text(gap, "start"),
                     get_text(gap, "end"), get_text(gap, "reason"),
                     message.empty() ? "" : " (" + message + ')');
}

std::string format_local_time(Timestamp time, absl::TimeZone zone) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S %Z", absl::FromUnixMicros(time), zone);
}

std::string format_call_duration(Duration duration) {
  const int64_t seconds = (duration + kSecond / 2) / kSecond;
  if (seconds < 3600) return fmt::format("{}:{:02}", seconds / 60, seconds % 60);
  return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
}

std::string format_byte_count(double byte_count) {
  if (byte_count < 1000) return fmt::format("{:.0f} B", byte_count);
  std::string_view prefixes = "kMGTP";
  for (byte_count /= 1000; byte_count >= 1000 && prefixes.size() > 1; byte_count /= 1000)
    prefixes.remove_prefix(1);
  return fmt::format("{:.1f} {}B", byte_count, prefixes.front());
}

}  // namespace callcap
