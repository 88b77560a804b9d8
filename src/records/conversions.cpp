#include "records/conversions.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

namespace callcap {

pb::LegId to_proto(const LegId& leg) {
  pb::LegId message;
  message.set_call_id_hash(leg.call_id_hash);
  message.set_tag_hash(leg.tag_hash);
  return message;
}

pb::TimeRange to_proto(const TimeRange& range) {
  pb::TimeRange message;
  message.set_start(range.start);
  message.set_end(range.end);
  return message;
}

RangeSet get_packet_indexes(const PacketRuns& runs, uint32_t track_key) {
  RangeSet indexes;
  for (const pb::FragmentRecord::PacketRun& run : runs) {
    if (run.track_key() == track_key) indexes.add_range({run.start_index(), run.end_index()});
  }
  return indexes;
}

uint32_t get_track_variant(const pb::FragmentRecord& fragment, int track_index) {
  const bool is_whole =
      get_packet_indexes(fragment.partial_runs(), fragment.track_keys(track_index)).is_empty();
  return is_whole ? 0 : fragment.track_packet_counts(track_index);
}

void add_packet_index(PacketRuns& runs, uint32_t track_key, uint32_t index) {
  if (runs.empty() || runs.rbegin()->track_key() != track_key || runs.rbegin()->end_index() != index) {
    pb::FragmentRecord::PacketRun& run = *runs.Add();
    run.set_track_key(track_key);
    run.set_start_index(index);
  }
  runs.rbegin()->set_end_index(index + 1);
}

pb::Record make_record(const LegId& leg, std::string_view node, Timestamp time) {
  pb::Record record;
  *record.mutable_leg() = to_proto(leg);
  record.set_node(node.data(), node.size());
  record.set_time(time);
  return record;
}

std::string escape_invalid_utf8(std::string_view text) {
  std::string result;
  while (true) {
    const size_t valid_size =
        google::protobuf::internal::UTF8SpnStructurallyValid({text.data(), text.size()});
    result.append(text.substr(0, valid_size));
    if (valid_size == text.size()) return result;
    result += fmt::format("%{:02X}", static_cast<uint8_t>(text[valid_size]));
    text.remove_prefix(valid_size + 1);
  }
}

}  // namespace callcap
