#include "synthetic_call.h"

#include <fmt/format.h>

#include <cmath>

namespace callcap {
namespace {

class CallBuilder {
 public:
  explicit CallBuilder(uint64_t seed) : state_(seed) {}

  TestLeg make_leg(Timestamp start) {
    return {fmt::format("{:016x}{:016x}@198.18.0.1", generate_random(), generate_random()),
            start,
            kSyntheticHashKey,
            fmt::format("{:x}", generate_random() >> 24),
            generate_number(),
            generate_number()};
  }

  SyntheticCall build_call(Timestamp start) {
    const TestLeg root = make_leg(start);
    const Timestamp answered_at = start + 2 * kSecond;
    call_.end =
        answered_at - static_cast<Duration>(38 * kSecond * std::log(std::ldexp(generate_random() | 1, -64)));
    add_signaling(root, "proxy", answered_at, call_.end);
    if (generate_random() % 10 < 3) add_child(root, 0, start + kSecond);
    const TestLeg child = add_child(root, answered_at, call_.end);
    add_media(root, "relay", 8);
    add_media(child, "gateway", 4);
    return std::move(call_);
  }

 private:
  uint64_t generate_random() { return state_ = hash_integer(state_); }
  std::string generate_number() { return fmt::format("+1{:010}", generate_random() % 10'000'000'000); }
  std::string generate_endpoint() { return "\xc6\x12" + encode_key_integer(generate_random()).substr(4); }

  TestLeg add_child(const TestLeg& root, Timestamp answered_at, Timestamp end) {
    TestLeg child = make_leg(root.start + generate_random() % kMillisecond);
    child.from_number = root.from_number;
    child.to_number = root.to_number;
    add_signaling(child, "proxy", answered_at, end);
    add_signaling(child, "gateway", answered_at, end);
    call_.records.emplace_back(child.start, root.make_link(pb::LinkRecord::CHILD, child));
    call_.records.emplace_back(child.start, child.make_link(pb::LinkRecord::PARENT, root));
    call_.records.emplace_back(child.start, child.make_expectation("proxy", "gateway", 0));
    return child;
  }

  void add_signaling(const TestLeg& leg, const std::string& node, Timestamp answered_at, Timestamp end) {
    call_.records.emplace_back(leg.start, leg.make_state(node));
    if (answered_at != 0) call_.records.emplace_back(answered_at, leg.make_state(node, answered_at));
    call_.records.emplace_back(end, leg.make_state(node, answered_at, end));
    const auto binding_key = static_cast<uint32_t>(generate_random() | 1);
    call_.records.emplace_back(leg.start, leg.make_expectation(node, "relay", binding_key));
    call_.records.emplace_back(leg.start, leg.make_receipt("relay", binding_key));
    add_fragment(leg, node, leg.start);
    add_fragment(leg, node, end);
  }

  void add_fragment(const TestLeg& leg, const std::string& node, Timestamp time) {
    pb::Record record = leg.make_fragment(node, time + generate_random() % 20'000);
    pb::FragmentRecord& fragment = *record.mutable_fragment();
    fragment.set_incarnation(hash_text(node));
    fragment.set_first_packet_offset(generate_random() % 20'000);
    for (uint64_t track = 0; track < 3; ++track) {
      fragment.add_track_keys(hash_text(leg.call_id, track));
      fragment.add_track_packet_counts(250);
    }
    pb::BlockLocation& location = *fragment.mutable_location();
    location.set_segment_id(hash_integer(time / kMinute));
    location.set_stripe_offset(generate_random() % 4096 * 4096);
    location.set_piece_size(generate_random() % 256 * 4096);
    location.set_offset(generate_random() % 8'000'000);
    location.set_size(generate_random() % 60'000);
    location.set_key(encode_key_integer(generate_random()) + encode_key_integer(generate_random()));
    call_.records.emplace_back(get_slice_start(fragment.slice() + 2), std::move(record));
  }

  void add_media(const TestLeg& leg, const std::string& node, int stream_count) {
    for (Timestamp time = leg.start + kSliceDuration; time < call_.end; time += kSliceDuration)
      add_fragment(leg, node, time);
    for (int index = 0; index < stream_count; ++index) {
      pb::Record record = make_record(leg.get_id(), node, leg.start);
      pb::StreamRecord& stream = *record.mutable_stream();
      stream.set_interface("core");
      stream.set_source(generate_endpoint());
      stream.set_destination(generate_endpoint());
      stream.set_ssrc(generate_random());
      stream.set_protocol("rtp");
      stream.set_codec("PCMU");
      stream.set_evidence("both_addresses");
      *stream.mutable_range() =
          to_proto(TimeRange{leg.start + static_cast<Duration>(generate_random() % kSecond), call_.end});
      stream.set_packet_count((call_.end - leg.start) / (20 * kMillisecond));
      stream.set_byte_count(214 * stream.packet_count());
      stream.set_jitter(generate_random() % 4000);
      call_.records.emplace_back(call_.end + kSliceDuration, std::move(record));
    }
  }

  uint64_t state_;
  SyntheticCall call_;
};

}  // namespace

TestLeg make_synthetic_root(uint64_t index, Timestamp start) { return CallBuilder(index).make_leg(start); }

SyntheticCall make_synthetic_call(uint64_t index, Timestamp start) {
  return CallBuilder(index).build_call(start);
}

EvaluatedCall seal_synthetic_call(const SyntheticCall& call, const RecordContext& context) {
  RowSet legs;
  for (const auto& [time, record] : call.records)
    append_record(legs.rows[make_leg_key(from_proto(record.leg()))].values, record);
  for (auto& [key, row] : legs.rows) row.values = merge_values(key, row.values);
  CoverageSnapshot coverage{
      .time = call.end + kMinute, .shards = kAllShards, .rows = {.settled_shards = kAllShards}};
  coverage.keys = evaluate_calls(legs, coverage, 0).coverage_keys;
  CallEvaluation evaluation = evaluate_calls(legs, coverage, 0, ManifestScope::kAllCalls, context);
  CALLCAP_CHECK(evaluation.calls.size() == 1 && evaluation.calls[0].is_newly_sealed);
  return std::move(evaluation.calls[0]);
}

std::vector<pb::Record> list_seal_records(const EvaluatedCall& call) {
  std::vector<pb::Record> seals;
  for (const pb::Row& row : call.required_writes) {
    seals.push_back(select_records(row.values(), {pb::Record::kSeal}).at(0));
    *seals.back().mutable_leg() = to_proto(parse_leg_key(row.key()));
    seals.back().mutable_seal()->set_sealed_at(call.end.time + 45 * kSecond);
  }
  return seals;
}

std::vector<pb::Row> group_into_rows(std::vector<pb::Record> records) {
  std::map<LegId, std::string> values;
  for (pb::Record& record : records) {
    std::string& leg_values = values[from_proto(record.leg())];
    append_record(leg_values, std::move(record));
  }
  std::vector<pb::Row> rows;
  for (auto& [leg, leg_values] : values) rows.push_back(make_row(make_leg_key(leg), std::move(leg_values)));
  return rows;
}

}  // namespace callcap
