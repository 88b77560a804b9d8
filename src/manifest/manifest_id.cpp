#include "manifest/manifest_id.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

namespace callcap {

std::string format_manifest_id(const ManifestId& id) {
  return fmt::format("{}-{:06}-{:016x}-{:016x}",
                     absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixMicros(id.start), absl::UTCTimeZone()),
                     id.start % kSecond, id.leg.call_id_hash, id.leg.tag_hash);
}

std::optional<ManifestId> parse_manifest_id(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  absl::Time second;
  uint32_t microseconds = 0;
  ManifestId id;
  if (parts.size() != 4 || !parts[0].ends_with('Z') ||
      !absl::ParseTime("%E4Y%m%dT%H%M%SZ", parts[0], &second, nullptr) ||
      !absl::SimpleAtoi(parts[1], &microseconds) || !absl::SimpleHexAtoi(parts[2], &id.leg.call_id_hash) ||
      !absl::SimpleHexAtoi(parts[3], &id.leg.tag_hash)) {
    return std::nullopt;
  }
  id.start = absl::ToUnixMicros(second) + microseconds;
  if (format_manifest_id(id) != text) return std::nullopt;
  return id;
}

}  // namespace callcap
