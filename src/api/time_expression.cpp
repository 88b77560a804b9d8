#include "api/time_expression.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <optional>

namespace callcap {
namespace {

constexpr size_t kDateSize = std::string_view("2027-01-05").size();

// A date without a year is the most recent one.
std::optional<absl::CivilDay> parse_named_month(absl::string_view text, absl::CivilDay today) {
  std::string date = absl::StrReplaceAll(text, {{",", " "},
                                                {".", " "},
                                                {"-", " "},
                                                {"1st", "1"},
                                                {"2nd", "2"},
                                                {"3rd", "3"},
                                                {"th", ""},
                                                {"thu", "thu"},
                                                {" of ", " "}});
  for (const std::string& year :
       {std::string(), std::to_string(today.year()), std::to_string(today.year() - 1)}) {
    for (const char* format : {"%d %b %E4Y", "%b %d %E4Y", "%a %d %b %E4Y", "%a %b %d %E4Y"}) {
      absl::Time time;
      if (!absl::ParseTime(format, date + ' ' + year, &time, nullptr)) continue;
      const absl::CivilDay day = absl::ToCivilDay(time, absl::UTCTimeZone());
      if (year.empty() || day <= today) return day;
    }
  }
  return std::nullopt;
}

std::optional<absl::CivilDay> parse_day(absl::string_view text, absl::CivilDay today) {
  // In the order of absl::Weekday.
  constexpr const char* kWeekdays[] = {"monday", "tuesday",  "wednesday", "thursday",
                                       "friday", "saturday", "sunday"};
  constexpr size_t kMinAbbreviationSize = 3;

  if (text == "today" || text.empty()) return today;
  if (text == "yesterday") return today - 1;
  // Abseil would read "08-01-27" as a day of the year 8.
  const bool has_full_year = text.find('-') == 4;
  if (absl::CivilDay day; has_full_year && text.size() <= kDateSize && absl::ParseCivilTime(text, &day))
    return day;
  const bool excludes_today = absl::ConsumePrefix(&text, "last ");
  for (size_t index = 0; index < std::size(kWeekdays) && text.size() >= kMinAbbreviationSize; ++index) {
    if (absl::StartsWith(kWeekdays[index], text)) {
      return absl::PrevWeekday(excludes_today ? today : today + 1, static_cast<absl::Weekday>(index));
    }
  }
  return parse_named_month(text, today);
}

std::optional<absl::Duration> parse_age(absl::string_view text) {
  constexpr std::pair<const char*, Duration> kUnits[] = {{"seconds", kSecond}, {"minutes", kMinute},
                                                         {"mins", kMinute},    {"hours", kHour},
                                                         {"days", kDay},       {"weeks", 7 * kDay}};

  text = absl::StripSuffix(absl::StripPrefix(text, "-"), " ago");
  uint32_t count = 0;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), count);
  const absl::string_view unit = absl::StripPrefix(text.substr(number_end - text.begin()), " ");
  if (error != std::errc() || unit.empty()) return std::nullopt;
  for (const auto& [name, duration] : kUnits) {
    if (absl::StartsWith(name, unit)) return count * absl::Microseconds(duration);
  }
  return std::nullopt;
}

std::optional<absl::Time> parse_instant(std::string text, absl::Time now, absl::TimeZone zone) {
  if (text == "now") return now;
  if (const std::optional<absl::Duration> age = parse_age(text)) return now - *age;

  if (text.size() > kDateSize && absl::ascii_isdigit(text[0]) && text[kDateSize] == 't')
    text[kDateSize] = ' ';
  if (text.ends_with(" utc")) text.replace(text.rfind(' '), text.npos, "Z");
  const size_t clock_start = text.rfind(' ', text.find(':')) + 1;
  const std::string day_text = text.substr(0, clock_start);
  const std::optional<absl::CivilDay> day =
      parse_day(absl::StripAsciiWhitespace(day_text), absl::ToCivilDay(now, zone));
  if (!day) return std::nullopt;
  const std::string full_text = absl::FormatCivilTime(*day) + ' ' + text.substr(clock_start);
  for (const char* format : {"%H:%M:%E*S %Ez", "%H:%M:%E*S", "%H:%M %Ez", "%H:%M"}) {
    absl::Time time;
    if (absl::ParseTime(std::string("%Y-%m-%d ") + format, full_text, zone, &time, nullptr)) return time;
  }
  return std::nullopt;
}

Timestamp to_timestamp(absl::Time time) {
  return std::clamp<Timestamp>(absl::ToUnixMicros(time), 0, kMaxTimestamp);
}

TimeRange get_day_range(absl::CivilDay day, absl::TimeZone zone) {
  return {to_timestamp(absl::FromCivil(day, zone)), to_timestamp(absl::FromCivil(day + 1, zone))};
}

std::string normalize_text(std::string_view text) {
  std::string normalized = absl::AsciiStrToLower(std::string(text));
  absl::RemoveExtraAsciiWhitespace(&normalized);
  return normalized;
}

}  // namespace

StatusOr<TimeRange> parse_time_expression(std::string_view text, Timestamp now, absl::TimeZone zone) {
  const std::string normalized = normalize_text(text);
  const absl::Time current_time = absl::FromUnixMicros(now);
  if (const std::optional<absl::CivilDay> day = parse_day(normalized, absl::ToCivilDay(current_time, zone))) {
    return get_day_range(*day, zone);
  }
  if (const std::optional<absl::Time> time = parse_instant(normalized, current_time, zone)) {
    return TimeRange{to_timestamp(*time), to_timestamp(*time)};
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not a time: use a form such as \"last tuesday\", \"yesterday 14:30\", \"2h\", "
                  "\"2027-01-05\" or "
                  "\"2027-01-05T14:30:00+01:00\"",
                  text));
}

StatusOr<TimeRange> resolve_time_filter(const TimeFilter& filter, Timestamp now, absl::TimeZone zone) {
  TimeRange range = {0, kMaxTimestamp};
  if (!filter.on.empty()) {
    if (!filter.since.empty() || !filter.until.empty()) {
      return absl::InvalidArgumentError("\"on\" cannot be combined with \"since\" or \"until\"");
    }
    ASSIGN_OR_RETURN(range, parse_time_expression(filter.on, now, zone));
    if (!range.is_empty()) return range;
    if (const std::optional<absl::Duration> age = parse_age(normalize_text(filter.on));
        age && *age % absl::Hours(24) == absl::ZeroDuration())
      return get_day_range(absl::ToCivilDay(absl::FromUnixMicros(now), zone) - *age / absl::Hours(24), zone);
    return absl::InvalidArgumentError(
        fmt::format("on is \"{}\", expected a day such as \"last tuesday\"", filter.on));
  }
  if (!filter.since.empty()) {
    ASSIGN_OR_RETURN(const TimeRange since, parse_time_expression(filter.since, now, zone));
    range.start = since.start;
  }
  if (!filter.until.empty()) {
    ASSIGN_OR_RETURN(const TimeRange until, parse_time_expression(filter.until, now, zone));
    range.end = until.end;
  }
  if (!range.is_empty()) return range;
  return absl::InvalidArgumentError(
      fmt::format("since ({}) must be before until ({})", format_time(range.start), format_time(range.end)));
}

StatusOr<absl::TimeZone> load_time_zone(const std::string& name, absl::TimeZone fallback) {
  if (name.empty()) return fallback;
  // Abseil uses the name as a path, so it must not be absolute or leave the time zone directory.
  const auto is_allowed = [](unsigned char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("/_+-").find(byte) != std::string_view::npos;
  };
  // Abseil caches every name until the process exits, so only the names of files may reach it.
  const char* directory = std::getenv("TZDIR");
  const auto path = std::filesystem::path(directory && *directory ? directory : "/usr/share/zoneinfo") / name;
  std::error_code error;
  absl::TimeZone zone;
  if (name.front() != '/' && std::ranges::all_of(name, is_allowed) && name.find("//") == name.npos &&
      (name == "UTC" || std::filesystem::is_regular_file(path, error)) && absl::LoadTimeZone(name, &zone))
    return zone;
  return absl::InvalidArgumentError(
      fmt::format("time zone \"{}\" is unknown: use a name such as UTC or Europe/Berlin", name));
}

}  // namespace callcap
