#include "protocol/payload_format.h"

#include <array>

#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr uint8_t kFirstStaticVideoType = 24;
constexpr std::array<PayloadFormat, 35> kStaticFormats = {{{"PCMU", 8000},
                                                           {},
                                                           {},
                                                           {"GSM", 8000},
                                                           {"G723", 8000},
                                                           {"DVI4", 8000},
                                                           {"DVI4", 16000},
                                                           {"LPC", 8000},
                                                           {"PCMA", 8000},
                                                           {"G722", 8000},
                                                           {"L16", 44100},
                                                           {"L16", 44100},
                                                           {"QCELP", 8000},
                                                           {"CN", 8000},
                                                           {"MPA", 90000},
                                                           {"G728", 8000},
                                                           {"DVI4", 11025},
                                                           {"DVI4", 22050},
                                                           {"G729", 8000},
                                                           {},
                                                           {},
                                                           {},
                                                           {},
                                                           {},
                                                           {},
                                                           {"CelB", 90000},
                                                           {"JPEG", 90000},
                                                           {},
                                                           {"nv", 90000},
                                                           {},
                                                           {},
                                                           {"H261", 90000},
                                                           {"MPV", 90000},
                                                           {"MP2T", 90000},
                                                           {"H263", 90000}}};

PayloadFormat find_mapped_format(std::string_view rtp_maps, uint8_t payload_type, bool prefers_last) {
  PayloadFormat format;
  while (!rtp_maps.empty() && (prefers_last || format.codec.empty())) {
    std::string_view value = take_line(rtp_maps);
    if (parse_number<uint8_t>(take_word(value)) != payload_type) continue;
    const std::string_view codec = trim_space(take_until(value, '/'));
    if (std::ranges::all_of(codec, is_graphic)) format = {codec, parse_number<uint32_t>(value).value_or(0)};
  }
  return format;
}

}  // namespace

bool PayloadFormat::is_comfort_noise() const { return equals_ignoring_case(codec, "cn"); }

bool PayloadFormat::is_event() const { return equals_ignoring_case(codec, "telephone-event"); }

std::string merge_rtp_maps(std::string_view local, std::string_view peer) {
  std::string merged(local);
  while (!peer.empty()) {
    const std::string_view line = take_line(peer);
    const size_t offset = local.find(line);
    if (offset == std::string_view::npos || (offset > 0 && local[offset - 1] != '\n'))
      merged.append(line).push_back('\n');
  }
  return merged;
}

PayloadFormat find_payload_format(std::string_view rtp_maps, uint8_t payload_type, bool is_sent) {
  const PayloadFormat format = find_mapped_format(rtp_maps, payload_type, is_sent);
  return format.codec.empty() && payload_type < kStaticFormats.size() ? kStaticFormats[payload_type] : format;
}

bool has_payload_type(std::string_view rtp_maps, std::string_view media_type, uint8_t payload_type) {
  if (payload_type < kStaticFormats.size())
    return (payload_type < kFirstStaticVideoType) == media_type.empty();
  return !find_mapped_format(rtp_maps, payload_type, false).codec.empty();
}

}  // namespace callcap
