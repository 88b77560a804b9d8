#pragma once

#include "attribution/binding_match.h"
#include "correlate/engine_state.h"

namespace callcap {

// Publishes the statistics of streams, and the events in which one call's media meets another call's ports.
class StreamReporter {
 public:
  // `state` must outlive the reporter.
  explicit StreamReporter(EngineState& state) : state_(state) {}

  // Call it when a range gets a verdict. Sets the range's descriptor and starts the events that it causes.
  void add_verdict(Stream& stream, size_t range_index, BindingMatches matches);
  // Emits the StreamRecord of a range if a call captures it.
  void report_range(const Stream& stream, size_t range_index);
  // Returns the records that the ranges of `stream` will get for `legs` if it has no further packet.
  std::vector<pb::Record> preview_records(Stream stream, std::span<const LegId> legs, TimeRange call_range);
  // Emits the events that have ended, or all events if `is_final`.
  void report_events(bool is_final);

  void serialize(auto& archive) { archive(events_); }

 private:
  struct Event {
    std::string kind;
    StreamId stream;
    CallReference affected_call;
    Timestamp start = 0;
    uint32_t start_packet_count = 0;

    void serialize(auto& archive) { archive(kind, stream, affected_call, start, start_packet_count); }
  };

  void start_event(std::string_view kind, const Stream& stream, const StreamRange& range,
                   const CallReference& call);
  bool is_sent_to_foreign_sender(const Stream& stream, const StreamRange& range) const;
  // True if a range of the RTP in the opposite direction satisfies `predicate`.
  bool has_reverse_range(const Stream& stream, absl::FunctionRef<bool(const StreamRange&)> predicate) const;
  // Makes a node that no SDP of the call names an expected node, because the stream goes to it.
  void report_unsignaled_receiver(const Stream& stream, size_t range_index);
  bool holds_address(const CallReference& call, const StreamKey& key) const;

  EngineState& state_;
  std::vector<Event> events_;
};

}  // namespace callcap
