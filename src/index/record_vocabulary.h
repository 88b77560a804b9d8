#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

namespace callcap {

// Strings that a chunk names by their position, so the list is part of its format.
// clang-format off
inline constexpr std::string_view kRecordWords[] = {
    "rtp", "rtcp", "stun", "dtls", "zrtp", "udp", "video", "image",
    "PCMU", "PCMA", "G722", "G729", "GSM", "AMR", "AMR-WB", "EVS", "opus", "iLBC", "H264", "VP8",
    "opcmu", "opcma", "og722", "og729", "ogsm", "oamr", "oamr-wb", "oevs", "oopus",
    "eth0", "eth1", "bond0", "lo",
    "bye", "cancelled", "rejected", "media_timeout", "ack_timeout", "ringing_timeout", "relay_delete",
    "both_addresses", "continuity", "forwarded_copy", "forwarded_original", "only_stream", "related_stream",
    "signaling_address", "source_address", "media_address", "transcoded_copy", "upstream",
    "call_id_suffix", "cisco_guid", "copied_media", "icid", "link_header", "parent_header", "relay_session",
    "sdp_origin", "session_id",
    "foreign_stream", "late_packets", "no_audio", "one_way_audio", "packet_loss",
    "kforeign_stream", "klate_packets", "kno_audio", "kone_way_audio", "kpacket_loss",
    "s200", "s403", "s404", "s408", "s480", "s486", "s487", "s503", "s603", "c401", "c407",
    "l0", "m4.1", "m4.3", "m4.4", "q0", "q1", "q2", "q3",
    "ambiguous", "capture_overflow", "late_binding", "node_down"};
// clang-format on

// Returns the size of the list if `text` is not in it.
inline size_t find_record_word(std::string_view text) {
  static const auto positions = [] {
    absl::flat_hash_map<std::string_view, size_t, std::hash<std::string_view>, std::equal_to<>> map;
    for (const std::string_view word : kRecordWords) map.emplace(word, map.size());
    return map;
  }();
  const auto position = positions.find(text);
  return position == positions.end() ? std::size(kRecordWords) : position->second;
}

}  // namespace callcap
