#pragma once

#include "attribution/evidence.h"
#include "correlate/stream_sweeper.h"

namespace callcap {

// A range is not pending at this age, even if evidence is still missing.
inline constexpr Duration kMaxPendingTime = 6 * kSecond;
// Further ages of a range.
inline constexpr Duration kMinEvaluationAge = kSecond;
inline constexpr Duration kMaxProvisionalAge = kMaxPendingTime + 2 * kSecond;
// No event announces some evidence, such as the verdict of a stream on another port, so an unchanged
// provisional range is still evaluated at this interval.
inline constexpr Duration kMaxEvaluationInterval = 16 * kSecond;

// Splits stream ranges when evidence changes, decides when to evaluate them, and exchanges their verdicts
// with other nodes.
class Attributor {
 public:
  // The arguments must outlive the attributor.
  Attributor(EngineState& state, FilterManager& filters, StreamReporter& reporter,
             const DiscardHistory& discards)
      : state_(state), filters_(filters), reporter_(reporter), discards_(discards) {}

  void add_binding(MediaBinding binding);
  // The tracker repeats only the open bindings of a leg when it learns the root.
  void link_ended_bindings(const LegIdentity& identity);
  void add_media_item(const std::string& sender, const pb::MediaItem& item);

  // Call it at every tick.
  void evaluate_ranges();
  // Gives every pending range a verdict from the evidence that is present.
  void finalize_ranges();

  void serialize(auto& archive) { archive(changes_, late_bindings_, earlier_runs_, call_end_watermark_); }

 private:
  // The ranges of a stream that are evaluated.
  enum class Selection : uint8_t { kNewEvidence, kDue, kAll };

  // The start or end of a binding, which takes effect when the engine's time reaches it.
  struct BindingChange {
    Timestamp time = 0;
    Timestamp earliest_media_time = 0;
    Endpoint endpoint;
    Endpoint peer;
    IpAddress nat_address;  // The source of the peer's SIP if that is not in `peer`, or unspecified.
    CallReference call;
    bool is_end = false;
    bool is_duplicate = false;             // Another node has already reported the same start.
    Timestamp earliest_affected_time = 0;  // The binding cannot decide the owner of earlier packets.
    bool has_remote_clock = false;

    bool has_party(const Endpoint& address) const {
      return address == peer || address.address == nat_address;
    }
    void serialize(auto& archive) {
      archive(time, earliest_media_time, endpoint, peer, nat_address, call, is_end, is_duplicate,
              earliest_affected_time, has_remote_clock);
    }
  };

  // A binding that overlaps discarded packets, unless its end is still to arrive.
  struct LateBinding {
    Timestamp report_time = 0;
    uint64_t id = 0;
    Endpoint endpoint;

    void serialize(auto& archive) { archive(report_time, id, endpoint); }
  };

  // A run without an owner that preceded a punctual HEP copy with its addresses, in the time of another call.
  struct EarlierRun {
    StreamId stream;
    Timestamp start = 0;
    LegId leg;  // Of the copy.
    Timestamp copy_time = 0;

    void serialize(auto& archive) { archive(stream, start, leg, copy_time); }
  };

  TimeRange find_discards(const MediaBinding& binding, const Endpoint& endpoint) const;
  void check_media_before_offer(const MediaBinding& offer);
  // Gives a gap for RTP without an owner that had both addresses of `binding` before it. A fast clock of the
  // HEP sender can hide that its copy was late.
  void report_media_before_copy(const MediaBinding& binding);
  void add_late_copy_gap(const LegId& leg, const Endpoint& local, Timestamp start, Timestamp copy_time);
  // Gives that gap for each of `earlier_runs_` that the other call has not obtained by `time`.
  void report_earlier_runs(Timestamp time);
  void report_late_bindings(Timestamp time);
  // If `is_ambiguous`, another call has the packets, and `leg` has only become a candidate for them.
  void report_discarded_packets(const LegId& leg, const Endpoint& endpoint, const TimeRange& range,
                                const Verdict& earlier_verdict = {}, bool is_ambiguous = false);
  // Call it before `verdict` replaces that of the range.
  void report_released_packets(const Stream& stream, size_t range_index, const Verdict& verdict);
  void update_identity(const MediaBinding& previous, const MediaBinding& binding);
  static BindingChange make_change(const MediaBinding& binding, const Endpoint& endpoint);
  // Returns the streams whose verdict can depend on `change`.
  StreamTable::Slots find_affected_slots(const BindingChange& change) const;
  void apply_change(const BindingChange& change);
  void split_range(Stream& stream, Timestamp time);
  // Splits the streams that copy `stream` at `time`, and revokes their verdicts from then on.
  void revoke_copies(const Stream& stream, Timestamp time);
  // Makes a range pending again, unless its slice has been cut.
  void revoke_verdict(Stream& stream, StreamRange& range);
  void apply_splits();
  // Returns the packets in `times` that their stream's call has although it has ended.
  std::vector<ChangedRange> list_packets_after_end(const TimeRange& times) const;
  // Requests the watermarks for those packets of the last slice, and later revokes their verdict if a
  // watermark is still missing.
  void check_call_ends();
  EvidenceSources get_evidence_sources() const;
  // Makes the ranges without an owner due, if they have packets from `start` on.
  void reopen_ranges(Stream& stream, Timestamp start, int depth = 0);
  void apply_attribution(Stream& stream, const pb::StreamAttribution& received,
                         const UpstreamAttribution& upstream);
  void send_watermark_requests();
  void send_request(const Stream& stream, const StreamRange& range);
  // For a stream that this node received until its address moved to `sender`.
  void hand_over_verdict(const std::string& sender, const pb::MediaItem& request_item);
  void answer_request(const std::string& sender, const pb::MediaItem& request_item);

  // Starts to load what the due evaluations of `streams` will read into the CPU cache.
  void prefetch_evidence(std::span<Stream* const> streams) const;
  // Evaluates the queued streams, and then the scheduled ones by their due time, each within a budget.
  void evaluate_due_streams();
  void evaluate_stream(Stream& stream, Selection selection, Duration minimum_age = 0);
  // The budget must not let a copy be decided from an outdated verdict of its original.
  void evaluate_overdue_inputs(const StreamRange& range);
  // Queues `stream` if it has an urgent range, and sets its due time. A range that is still due keeps
  // `previous_due_time`.
  void schedule_stream(Stream& stream, Timestamp previous_due_time);
  // Makes the provisional ranges due for whose time a watermark has arrived.
  void apply_coverage_extension();
  // `deadline` is that of the range's evaluation.
  Timestamp find_next_evaluation_time(const StreamRange& range, Timestamp deadline) const;
  // Returns true if the range got a new verdict.
  bool update_range(Stream& stream, size_t range_index, Duration age);
  void set_verdict(Stream& stream, size_t range_index, Evaluation& evaluation);
  // Sends the verdicts from `first_range_index` on to the nodes that receive `stream`.
  void send_verdicts(const Stream& stream, size_t first_range_index);
  // `destination` knows the stream by `peer_key`.
  void send_attribution(const Stream& stream, size_t first_range_index, const std::string& destination,
                        const StreamKey& peer_key, Timestamp send_time = 0);

  EngineState& state_;
  FilterManager& filters_;
  StreamReporter& reporter_;
  const DiscardHistory& discards_;
  bool is_input_finished_ = false;
  bool has_forwarded_media_ = false;  // It affects only send times, so checkpoints omit it.
  SplitRequests splits_;              // Of the current pass over the queued streams.
  std::vector<BindingChange> changes_;
  std::vector<LateBinding> late_bindings_;
  std::vector<EarlierRun> earlier_runs_;
  Timestamp call_end_watermark_ = 0;  // The latest that check_call_ends has needed.
  // The first range of the answers that were sent at `answer_time_`, by requesting node and peer key.
  std::map<std::tuple<std::string, StreamKey, StreamId>, Timestamp> answered_starts_;
  Timestamp answer_time_ = 0;
};

}  // namespace callcap
