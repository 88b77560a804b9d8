#pragma once

#include "fragment/fragment.h"
#include "records/conversions.h"
#include "records/receipts.h"

// Builds the records that sniffers publish.
namespace callcap {

struct TestLeg {
  std::string call_id;
  Timestamp start = 0;
  uint64_t hash_key = 1;
  std::string from_tag = "tag";
  std::string from_number = "+1 (555) 010-0001";
  std::string to_number = "15550100002";

  LegId get_id() const { return make_leg_id(call_id, from_tag, hash_key); }

  pb::Record make_state(std::string_view node, Timestamp answered_at = 0, Timestamp end = 0) const {
    pb::Record record = make_record(get_id(), node, std::max({start, answered_at, end}));
    pb::LegRecord& state = *record.mutable_leg_state();
    state.set_call_id(call_id);
    state.set_from_tag(from_tag);
    state.set_from_number(from_number);
    state.set_to_number(to_number);
    state.set_is_transit(node.starts_with("proxy"));
    state.set_start(state.is_transit() ? start : start + kMillisecond);
    state.set_answered_at(answered_at);
    state.set_end(end);
    if (answered_at != 0 || end != 0) state.set_final_status(answered_at != 0 ? 200 : 486);
    if (end != 0) state.set_end_reason(answered_at != 0 ? "bye" : "rejected");
    return record;
  }

  pb::Record make_fragment(std::string_view node, Timestamp last_packet_time,
                           uint32_t packet_count = 250) const {
    pb::Record record = make_record(get_id(), node, start);
    pb::FragmentRecord& fragment = *record.mutable_fragment();
    fragment.set_slice(get_slice(last_packet_time));
    fragment.set_last_media_offset(last_packet_time % kSliceDuration);
    fragment.add_track_keys(1);
    fragment.add_track_packet_counts(packet_count);
    fragment.mutable_location()->set_key("block key of " + call_id);
    return record;
  }

  pb::Record make_link(pb::LinkRecord::Relation relation, const TestLeg& other, Duration delay = 0) const {
    pb::Record record = make_record(get_id(), "proxy", std::max(start, other.start) + delay);
    record.mutable_link()->set_relation(relation);
    *record.mutable_link()->mutable_other() = to_proto(other.get_id());
    record.mutable_link()->set_other_call_id(other.call_id);
    record.mutable_link()->set_evidence("X-CID");
    return record;
  }

  // A `binding_key` of 0 gives the expectation of a SIP hop.
  pb::Record make_expectation(std::string_view node, const std::string& expected_node,
                              uint32_t binding_key) const {
    pb::Record record = make_record(get_id(), node, start);
    pb::ExpectationRecord& expectation = *record.mutable_expectation();
    expectation.set_expected_node(expected_node);
    expectation.mutable_range()->set_start(start);
    expectation.set_binding_key(binding_key);
    expectation.set_sees_sip(binding_key == 0);
    return record;
  }

  pb::Record make_receipt(std::string_view node, uint32_t binding_key) const {
    pb::Record record = make_record(get_id(), node, start);
    set_receipt(record, binding_key);
    return record;
  }

  pb::Record make_shed(std::string_view node) const {
    pb::Record record = make_record(get_id(), node, start);
    record.mutable_shed()->set_call_id(call_id);
    record.mutable_shed()->set_reason("cpu");
    record.mutable_shed()->set_from_number(from_number);
    record.mutable_shed()->set_to_number(to_number);
    return record;
  }
};

inline pb::Coverage make_test_coverage(const std::string& node, TimeRange range) {
  pb::Coverage coverage;
  coverage.set_node(node);
  *coverage.mutable_range() = to_proto(range);
  return coverage;
}

}  // namespace callcap
