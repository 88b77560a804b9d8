#include "records/conversions.h"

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

pb::Record make_record(const LegId& leg, std::string_view node, Timestamp time) {
  pb::Record record;
  *record.mutable_leg() = to_proto(leg);
  record.set_node(node.data(), node.size());
  record.set_time(time);
  return record;
}

}  // namespace callcap
