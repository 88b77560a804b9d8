#include "client/local_time_zone.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace callcap {
namespace {

std::string encode_integer(uint32_t value) {
  std::array<uint8_t, sizeof(value)> bytes{};
  store_be32(bytes.data(), value);
  return std::string(as_text(bytes));
}

// Returns a TZif file (RFC 8536) with one transition, at the epoch, after which `rule` applies.
std::string make_zone_file(std::string_view rule, const std::tm& epoch) {
  const std::string designation(epoch.tm_zone, std::strlen(epoch.tm_zone) + 1);
  const auto make_block = [&](size_t time_size) {
    constexpr size_t kReservedSize = 15, kUnusedCountsSize = 12;
    return "TZif2" + std::string(kReservedSize + kUnusedCountsSize, 0) + encode_integer(1) +
           encode_integer(1) + encode_integer(designation.size()) + std::string(time_size + 1, 0) +
           encode_integer(epoch.tm_gmtoff) + static_cast<char>(epoch.tm_isdst) + '\0' + designation;
  };
  return fmt::format("{}{}\n{}\n", make_block(sizeof(int32_t)), make_block(sizeof(int64_t)), rule);
}

}  // namespace

StatusOr<absl::TimeZone> load_local_time_zone() {
  absl::TimeZone zone = absl::LocalTimeZone();
  const char* rule = std::getenv("TZ");
  tzset();
  if (!rule || zone != absl::UTCTimeZone() || (timezone == 0 && daylight == 0)) return zone;

  // Abseil reads a POSIX rule only as the footer of a file.
  const time_t epoch_time = 0;
  std::tm epoch{};
  localtime_r(&epoch_time, &epoch);
  const std::string content = make_zone_file(rule + (*rule == ':'), epoch);
  const FileDescriptor file(memfd_create("zone", MFD_CLOEXEC));
  if (write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      absl::LoadTimeZone(fmt::format("/proc/self/fd/{}", file.get()), &zone))
    return zone;
  return absl::InvalidArgumentError(fmt::format(
      "TZ is {:?}, expected a name such as Europe/Berlin or a rule such as CET-1CEST,M3.5.0,M10.5.0/3",
      rule));
}

}  // namespace callcap
