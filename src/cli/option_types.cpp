#include "cli/option_types.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <regex>

namespace callcap {
namespace {

using Units = std::map<std::string, double>;

// Converts a number with a unit, such as "1.5 GiB", to an integer.
CLI::Validator make_unit_converter(const Units& units, int64_t minimum, int64_t maximum,
                                   const std::string& expected_form) {
  const auto convert = [=](std::string& text) {
    char* unit_start = nullptr;
    const double number = std::strtod(text.c_str(), &unit_start);
    const auto unit = units.find(absl::AsciiStrToLower(absl::StripAsciiWhitespace(unit_start)));
    const double value = unit == units.end() ? 0 : number * unit->second;
    if (!(value >= static_cast<double>(minimum) && value <= static_cast<double>(maximum)))
      return fmt::format("'{}' is not {}", text, expected_form);
    text = std::to_string(std::llround(value));
    return std::string();
  };
  return {convert, ""};
}

}  // namespace

std::string format_duration_option(Duration duration) {
  if (duration % kDay == 0) return fmt::format("{}d", duration / kDay);
  return duration % kSecond == 0 ? fmt::format("{}s", duration / kSecond)
                                 : fmt::format("{}ms", duration / kMillisecond);
}

CLI::Option* add_size_option(CLI::App& command, const char* name, uint64_t& size, const char* description) {
  const Units units = {{"", 1},       {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
                       {"tb", 1e12},  {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40},
                       {"k", 0x1p10}, {"m", 0x1p20},   {"g", 0x1p30},   {"t", 0x1p40}};
  return command.add_option(name, size, description)
      ->transform(make_unit_converter(units, 64 << 10, int64_t{1} << 60,
                                      "a size of at least 64KiB, such as 512MiB or 2GiB"))
      ->type_name("SIZE")
      ->default_str(size >> 30 > 0 ? fmt::format("{}GiB", size >> 30) : fmt::format("{}MiB", size >> 20));
}

CLI::Option* add_duration_option(CLI::App& command, const char* name, Duration& duration, Duration minimum,
                                 Duration maximum, const char* description) {
  const Units units = {{"ms", kMillisecond}, {"s", kSecond}, {"min", kMinute}, {"h", kHour}, {"d", kDay}};
  const std::string expected_form =
      fmt::format("a duration from {} to {}, with one of the units ms, s, min, h or d",
                  format_duration_option(minimum), format_duration_option(maximum));
  return command.add_option(name, duration, description)
      ->transform(make_unit_converter(units, minimum, maximum, expected_form))
      ->type_name("DURATION")
      ->default_str(format_duration_option(duration));
}

CLI::Option* add_list_option(CLI::App& command, const char* name, std::vector<std::string>& values,
                             const char* type_name, const char* description) {
  return command.add_option(name, values, description)
      ->delimiter(',')
      ->type_name(type_name)
      ->transform([](const std::string& value) { return std::string(absl::StripAsciiWhitespace(value)); });
}

CLI::Validator make_pattern_validator(const char* pattern, const char* expected_form) {
  const auto validate = [=](const std::string& text) {
    constexpr size_t kMaxSize = 256;  // std::regex recurses once per character.
    if (text.size() <= kMaxSize && std::regex_match(text, std::regex(pattern))) return std::string();
    return fmt::format("'{}' is not {}", text, expected_form);
  };
  return {validate, ""};
}

void add_sip_tls_port_option(CLI::App& command, std::vector<uint16_t>& ports) {
  command.add_option("--sip-tls-port", ports, "TCP port besides 5061 on which SIP uses TLS")
      ->type_name("PORT")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(1, UINT16_MAX).description(""));
}

CLI::Option* add_tls_key_log_option(CLI::App& command, std::vector<std::filesystem::path>& paths) {
  return command
      .add_option("--tls-key-log", paths, "File in the SSLKEYLOGFILE format with the keys of SIP over TLS")
      ->type_name("FILE")
      ->allow_extra_args(false);
}

void add_linking_options(CLI::App& command, LinkOptions& options) {
  const CLI::Validator header_validator =
      make_pattern_validator(R"([-\w.!%*+`'~]+)", "a header name such as X-Original-Call-ID");
  add_list_option(command, "--link-header", options.link_headers, "NAME",
                  "SIP header that has one value in all legs of a call, and in no other call")
      ->check(header_validator);
  add_list_option(command, "--indexed-header", options.indexed_headers, "NAME",
                  "SIP header by whose value a search finds calls")
      ->check(header_validator);
  add_list_option(command, "--parent-header", options.parent_headers, "NAME",
                  "Additional SIP header that holds the parent leg's Call-ID")
      ->check(header_validator);
  add_list_option(command, "--call-id-suffix", options.call_id_suffixes, "SUFFIX",
                  "Additional suffix that a B2BUA appends to the parent leg's Call-ID")
      ->check(make_pattern_validator("[!-~]+", "a suffix such as -out"));
}

}  // namespace callcap
