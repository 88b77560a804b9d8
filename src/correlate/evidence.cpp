#include "correlate/evidence.h"

#include <algorithm>

namespace callcap {
namespace {

using Kind = Verdict::Kind;

// A node can revise a verdict that attributes nothing for as long as it keeps the packets.
constexpr Duration kRevisionTimeout = 5 * kMinute;

// Combines the verdicts of ranges, one of which has the same owner as the range under evaluation.
class Consensus {
 public:
  void add_verdict(const Verdict& verdict, bool is_final) {
    if (!result_) {
      result_ = {verdict, is_final};
      return;
    }
    result_->is_final &= is_final;
    if (!result_->verdict.has_same_owner(verdict)) result_->verdict.add_candidates(verdict);
  }
  void add_range(const StreamRange& range) {
    add_verdict(range.state == StreamRange::State::kPending ? Verdict{Kind::kAmbiguous} : range.verdict,
                range.state == StreamRange::State::kFinal);
  }

  std::optional<Assessment> get_result(Evidence evidence) {
    if (result_ && result_->verdict.is_attributed()) result_->verdict.evidence = evidence;
    return result_;
  }

 private:
  std::optional<Assessment> result_;
};

// Each assess_ function applies one kind of evidence, and returns nullopt if the range has none of it.
class Evaluator {
 public:
  Evaluator(const EngineState& state, const Stream& stream, size_t range_index)
      : state_(state), stream_(stream), range_index_(range_index) {}

  Evaluation evaluate_range() {
    std::optional<Assessment> result = assess_mixed_range();
    if (!result) result = stream_.key.kind == StreamKind::kIcmp ? assess_quoted_packet() : assess_origins();
    if (!result) result = assess_upstream();
    if (!result) result = assess_locally();
    return {std::move(*result), std::move(matches_), awaited_node_, expects_revision_};
  }

 private:
  Assessment assess_locally() const {
    std::optional<Assessment> result;
    if (stream_.key.kind != StreamKind::kRtp) result = assess_related_streams();
    if (!result)
      result = range_.is_continuous && range_index_ > 0 ? assess_previous_range() : assess_predecessor();
    if (!result) result = assess_copies();
    return result.value_or(addresses_);
  }

  // A stream to a port that is in no SDP belongs to the call on whose addresses the node forwards it.
  std::optional<Assessment> assess_copies() const {
    if (!matches_.empty()) return std::nullopt;
    Consensus consensus;
    for (const StreamId id : stream_.dependents) {
      const Stream* copy = state_.streams.find_stream(id);
      if (!copy || copy->key.kind == StreamKind::kIcmp) continue;
      const StreamRange& range = copy->find_range(range_.start + kTimeTolerance);
      if (range.verdict.evidence == Evidence::kBothAddresses && range.origins.size() == 1 &&
          range.origins[0].stream == stream_.id && range.origins[0].has_equal_header) {
        consensus.add_range(range);
      }
    }
    return consensus.get_result(Evidence::kForwardedOriginal);
  }

  std::optional<Assessment> assess_mixed_range() const {
    if (stream_.key.is_aggregate() && matches_.empty()) return Assessment{};
    if (!range_.is_mixed && !stream_.key.is_aggregate()) return std::nullopt;
    Assessment result =
        make_conflict(range_index_ > 0 ? stream_.ranges[range_index_ - 1].verdict : Verdict{});
    for (const BindingMatch& match : matches_) result.verdict.add_candidate(match.binding->call.leg);
    return result;
  }

  std::optional<Assessment> assess_quoted_packet() const {
    Consensus consensus;
    for (const Origin& origin : range_.origins) {
      if (const Stream* quoted = state_.streams.find_stream(origin.stream)) {
        consensus.add_range(quoted->find_range(range_.start));
      }
    }
    return consensus.get_result(Evidence::kQuotedPacket);
  }

  // A relay forwards between the ports of one session. Equal packets elsewhere can be a coincidence, because
  // test tools and announcement servers send the same RTP in many calls.
  std::optional<Assessment> assess_origins() const {
    Consensus in_session;
    Consensus elsewhere;
    for (const Origin& origin : range_.origins) {
      const Stream* source = state_.streams.find_stream(origin.stream);
      if (!source || !is_plausible_origin(origin, *source)) continue;
      const size_t index = source->find_range_index(range_.start);
      const StreamRange& range = source->ranges[index];
      if (is_in_session(source->key.destination)) {
        const bool is_foreign =
            range.state != StreamRange::State::kPending && !range.verdict.is_attributed() &&
            !has_holder_among(range.verdict.candidates) && precedes_holders(source->get_run_start(index));
        if (is_foreign) {
          in_session.add_verdict({.kind = Kind::kForeign, .candidates = range.verdict.candidates}, false);
        } else {
          in_session.add_range(range);
        }
      } else if (origin.has_equal_header && !is_coincidence(*source, range)) {
        elsewhere.add_range(range);
      }
    }
    if (auto result = in_session.get_result(Evidence::kForwardedCopy)) {
      if (result->verdict.kind == Kind::kUnknown || result->verdict.kind == Kind::kAmbiguous) {
        result->verdict.add_candidates(addresses_.verdict);
      }
      return result;
    }
    std::optional<Assessment> result = elsewhere.get_result(Evidence::kForwardedCopy);
    if (!result || !has_holder() || is_holder(result->verdict)) return result;
    if (const auto own = assess_predecessor();
        own && own->verdict.evidence == Evidence::kContinuity && stream_.is_received)
      return own;
    const Timestamp origin_start = get_earliest_origin_start();
    // A stream that is older than this call cannot have the sequence numbers of this call's by coincidence.
    if (result->verdict.is_attributed() && precedes_holders(origin_start)) return result;
    if (result->verdict.kind == Kind::kUnknown && find_current_pair() && !precedes_holders(origin_start) &&
        !state_.peers.follows_local_loss(origin_start))
      return std::nullopt;
    result->verdict.add_candidates(addresses_.verdict);
    result->is_final = false;
    return result;
  }

  std::optional<Assessment> assess_upstream() {
    const std::string* node = state_.find_remote_owner(stream_.key.source.address, range_.start);
    if (!node || !stream_.is_received || stream_.key.kind == StreamKind::kIcmp) return std::nullopt;
    const UpstreamAttribution* upstream =
        state_.peers.find_attribution(make_peer_key(stream_, *state_.topology, range_.start));
    if (upstream && upstream->known_until > range_.start + kTimeTolerance) {
      std::optional<Assessment> result = apply_upstream(*upstream);
      expects_revision_ = result && state_.now < range_.start + kRevisionTimeout;
      return result;
    }

    Assessment local = assess_locally();
    const bool is_unchanged = range_.is_continuous && range_index_ > 0 && local.verdict.is_attributed() &&
                              (stream_.key.kind != StreamKind::kRtcp || is_holder(local.verdict)) &&
                              local.verdict.has_same_owner(stream_.ranges[range_index_ - 1].verdict);
    const bool has_both_addresses = addresses_.verdict.evidence == Evidence::kBothAddresses &&
                                    local.verdict.has_same_owner(addresses_.verdict);
    if (is_unchanged ||
        (has_both_addresses && !range_.has_lost_evidence && state_.peers.is_media_endpoint(*node)))
      return local;
    if (local.verdict.kind == Kind::kUnknown && !range_.has_sent_request) return Assessment{};
    awaited_node_ = node;
    local.verdict.add_candidates(range_.verdict);
    return Assessment{std::move(local.verdict)};
  }

  std::optional<Assessment> apply_upstream(const UpstreamAttribution& upstream) const {
    const auto& verdicts = upstream.verdicts;
    auto first = verdicts.upper_bound(range_.start - kTimeTolerance);
    auto last = verdicts.upper_bound(range_.start + kTimeTolerance);
    // Both nodes see a discontinuity or a pause, so the upstream range before it does not apply.
    const bool has_boundary =
        !range_.is_continuous || range_.start - range_.previous_packet_time > 2 * kTimeTolerance;
    if (first != verdicts.begin() && (!has_boundary || first == last)) --first;
    // The upstream node may have missed the start of the stream, and an earlier stream can have the same key.
    const bool has_missed_start = first == last;
    const bool may_lack_start = has_missed_start || first->first < stream_.first_time - kSecond;
    if (may_lack_start && last != verdicts.end() && last->first <= stream_.get_run_end(range_index_)) ++last;

    Consensus consensus;
    for (; first != last; ++first) consensus.add_verdict(first->second, first->second.is_attributed());
    std::optional<Assessment> result = consensus.get_result(Evidence::kUpstream);
    if (!result || result->verdict.kind == Kind::kUnknown) return std::nullopt;
    // Only RTP shows that packets before the upstream node's first have the same sender. For RTCP, all RTP
    // with its SSRC must agree.
    const bool is_unproven = has_missed_start && stream_.key.kind != StreamKind::kRtp &&
                             !(stream_.key.kind == StreamKind::kRtcp && is_holder(result->verdict) &&
                               assess_locally().verdict.has_same_owner(result->verdict));
    if (result->verdict.kind == Kind::kAmbiguous || is_unproven)
      result->verdict.add_candidates(assess_locally().verdict);
    result->is_final &= !is_unproven;
    return result;
  }

  // RTCP, STUN, DTLS and T.38 belong to the call of the RTP that runs between the same parties.
  std::optional<Assessment> assess_related_streams() const {
    Consensus running;
    Consensus stopped;
    const auto add_streams = [&](Endpoint endpoint, int port_offset) {
      endpoint.port += port_offset;
      for (const uint32_t index : state_.streams.find_slots(endpoint)) {
        const Stream& rtp = state_.streams.get_slot(index);
        if (!is_related_stream(rtp)) continue;
        const size_t range_index = rtp.find_range_index(range_.start);
        const bool is_running = rtp.get_run_end(range_index) >= range_.start;
        (is_running ? running : stopped).add_range(rtp.ranges[range_index]);
      }
    };
    const std::array endpoints = {stream_.key.source, stream_.key.destination};
    if (stream_.key.kind == StreamKind::kRtcp) {
      for (const Endpoint& endpoint : endpoints) {
        add_streams(endpoint, 0);
        add_streams(endpoint, -1);
      }
    } else {
      // A stream with the same addresses is listed under both.
      const auto count_streams = [&](const Endpoint& endpoint) {
        return state_.streams.find_slots(endpoint).size();
      };
      add_streams(std::ranges::min(endpoints, {}, count_streams), 0);
    }
    // Without an SSRC, the addresses are better evidence than the RTP that shares them.
    const bool has_pair = find_current_pair() && addresses_.is_final;
    if (has_pair && stream_.key.kind != StreamKind::kRtcp) return addresses_;
    if (auto result = running.get_result(Evidence::kRelatedStream)) return result;
    std::optional<Assessment> result = stopped.get_result(Evidence::kRelatedStream);
    if (!result || !result->verdict.is_attributed()) return std::nullopt;
    if (!has_holder() || is_holder(result->verdict)) {
      // Only an SSRC excludes a later call on the same addresses whose binding is missing.
      const bool is_proved =
          stream_.key.kind == StreamKind::kRtcp || is_confirmed_holder(result->verdict) ||
          state_.peers.has_all_bindings({range_.start - kRelatedStreamTimeout, range_.start});
      return is_proved ? result : make_conflict(result->verdict);
    }
    if (stream_.key.kind != StreamKind::kRtcp) return std::nullopt;
    return addresses_.verdict.is_attributed() ? make_conflict(result->verdict) : result;
  }

  bool is_related_stream(const Stream& rtp) const {
    if (rtp.key.kind != StreamKind::kRtp || rtp.last_time + kRelatedStreamTimeout < range_.start ||
        rtp.first_time > range_.start + kRelatedStreamTimeout) {
      return false;
    }
    if (stream_.key.kind != StreamKind::kRtcp) {
      return rtp.key.has_same_addresses(stream_.key) &&
             (rtp.first_time <= range_.start || is_holder(rtp.ranges.front().verdict));
    }
    return rtp.key.ssrc == stream_.key.ssrc && rtp.key.source.address == stream_.key.source.address &&
           rtp.key.destination.address == stream_.key.destination.address &&
           (rtp.first_time <= range_.start + kTimeTolerance || is_holder(rtp.ranges.front().verdict));
  }

  // A stream keeps its owner when a binding changes, unless both its addresses now belong to another call.
  std::optional<Assessment> assess_previous_range() const {
    const StreamRange& previous = stream_.ranges[range_index_ - 1];
    Consensus consensus;
    consensus.add_range(previous);
    Assessment result = *consensus.get_result(Evidence::kContinuity);
    const bool has_ssrc = stream_.key.kind == StreamKind::kRtp || stream_.key.kind == StreamKind::kRtcp;
    if (find_current_pair() && !has_ssrc) return addresses_;
    if (has_conflicting_pair(result.verdict)) {
      if (previous.state == StreamRange::State::kPending || result.verdict.is_attributed() ||
          precedes_holders(stream_.get_run_start(range_index_))) {
        result.verdict.add_candidates(addresses_.verdict);
        add_pair_candidates(result.verdict);
        return result;
      }
      // The stream began during this call, and only now has a binding that proves it.
      return addresses_;
    }
    if (const MediaBinding* binding = find_same_party_binding(state_, stream_, range_index_, matches_)) {
      result.verdict.add_candidate(binding->call.leg);
      result.is_final = false;
    }
    return result;
  }

  // A sender continues its SSRC, sequence number and timestamp when one address of its stream changes.
  std::optional<Assessment> assess_predecessor() const {
    if (stream_.key.kind != StreamKind::kRtp) return std::nullopt;
    Consensus consensus;
    Consensus adjacent;  // Calls with identical RTP can leave several streams that the range could continue.
    bool continues_copy = false;
    bool has_unobserved_host_change = false;
    for (const Endpoint& endpoint : {stream_.key.source, stream_.key.destination}) {
      for (const uint32_t index : state_.streams.find_slots(endpoint)) {
        const Stream& other = state_.streams.get_slot(index);
        if (!is_successor(other, stream_, range_index_)) continue;
        (other.last_time > range_.start - kTimeTolerance ? adjacent : consensus)
            .add_range(other.ranges.back());
        has_unobserved_host_change |= other.key.source.address != stream_.key.source.address &&
                                      !state_.peers.has_all_bindings({other.last_time, range_.start});
        continues_copy |=
            !other.is_received && other.counters.forwarded_packet_count > other.counters.packet_count / 2;
      }
    }
    std::optional<Assessment> result = adjacent.get_result(Evidence::kContinuity);
    const bool follows_pause = !result;
    if (!result) result = consensus.get_result(Evidence::kContinuity);
    if (!result) return assess_restart();
    // After a pause, another host's identical RTP can fit by chance, and the binding of its call may be
    // missing.
    if (follows_pause && has_unobserved_host_change && !is_confirmed_holder(result->verdict))
      return make_conflict(result->verdict);
    if (!has_conflicting_pair(result->verdict)) return result;
    // A gateway can keep one SSRC per port. A relay that forwards a stale sender also forwards the real one.
    // A loss or a shed filter can hide the original of that sender's copy.
    const bool lacks_original = continues_copy && !stream_.is_received && range_.origins.empty();
    return lacks_original || has_concurrent_stream(state_, stream_, range_index_)
               ? make_conflict(result->verdict)
               : addresses_;
  }

  // A sender that changes its SSRC or sequence number keeps its addresses, and its call if that holds them.
  std::optional<Assessment> assess_restart() const {
    if (addresses_.verdict.kind != Kind::kAmbiguous || find_current_pair()) return std::nullopt;
    Consensus consensus;
    for (const uint32_t index : state_.streams.find_slots(stream_.key.source)) {
      const Stream& other = state_.streams.get_slot(index);
      if (other.key.kind == StreamKind::kRtp && other.key.has_same_addresses(stream_.key) &&
          other.ranges.front().start < range_.start) {
        consensus.add_range(other.find_range(range_.start - 1));
      }
    }
    std::optional<Assessment> result = consensus.get_result(Evidence::kContinuity);
    const auto supports_result = [&](const BindingMatch& match) {
      return !match.is_current() || (result->verdict.is_attributed_to(match.binding->call) &&
                                     state_.peers.is_confirmed(*match.binding, range_.start));
    };
    return result && has_holder() && std::ranges::all_of(matches_, supports_result) ? result : std::nullopt;
  }

  Assessment make_conflict(Verdict verdict) const {
    verdict.add_candidates(addresses_.verdict);
    return {std::move(verdict), false};
  }

  void add_pair_candidates(Verdict& verdict) const {
    for (const BindingMatch& match : matches_) {
      if (is_open_pair(match) && !match.binding->is_shed) verdict.add_candidate(match.binding->call.leg);
    }
  }

  static bool is_open_pair(const BindingMatch& match) {
    return match.has_both_addresses && match.timing != BindingMatch::Timing::kEnded;
  }
  const BindingMatch* find_current_pair() const {
    const auto match = std::ranges::find_if(
        matches_, [](const BindingMatch& item) { return item.is_current() && item.has_both_addresses; });
    return match == matches_.end() ? nullptr : &*match;
  }
  // True if the call that most recently obtained both addresses is not the owner in `verdict`.
  bool has_conflicting_pair(const Verdict& verdict) const {
    const MediaBinding* newest = nullptr;
    for (const BindingMatch& match : matches_) {
      if (is_open_pair(match) && (!newest || match.binding->range.start > newest->range.start)) {
        newest = match.binding;
      }
    }
    if (!newest || verdict.is_attributed_to(newest->call)) return false;
    // Without the proxy's bindings, a failover looks like a reuse of the LegId. The caller's binding spans
    // both.
    CallReference current = newest->call;
    current.time = std::max(current.time, range_.start);
    return !verdict.is_attributed_to(current);
  }

  bool has_holder() const { return std::ranges::any_of(matches_, &BindingMatch::is_current); }
  bool is_holder(const CallReference& call) const {
    return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
      return match.is_current() && match.binding->call.is_same_call(call);
    });
  }
  bool is_holder(const Verdict& verdict) const { return verdict.is_attributed() && is_holder(verdict.call); }
  bool is_confirmed_holder(const Verdict& verdict) const {
    return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
      return match.is_current() && verdict.is_attributed_to(match.binding->call) &&
             state_.peers.is_confirmed(*match.binding, range_.start);
    });
  }
  bool has_holder_among(const std::vector<LegId>& legs) const {
    return std::ranges::any_of(legs, [&](const LegId& leg) { return is_holder(CallReference{leg, leg}); });
  }
  bool precedes_holders(Timestamp time) const {
    return std::ranges::all_of(matches_, [&](const BindingMatch& match) {
      return !match.is_current() || time < match.binding->call_start - kTimeTolerance;
    });
  }

  // RTP that continues its own sequence does not become an exact copy of another stream, except by
  // coincidence.
  bool is_plausible_origin(const Origin& origin, const Stream& source) const {
    if (stream_.key.kind != StreamKind::kRtp || !origin.has_equal_header || !range_.is_continuous ||
        range_index_ == 0)
      return true;
    const StreamRange& previous = stream_.ranges[range_index_ - 1];
    if (previous.verdict.evidence != Evidence::kForwardedCopy) return !previous.verdict.is_attributed();
    return std::ranges::count(previous.origins, origin.stream, &Origin::stream) > 0 ||
           (!stream_.is_received && is_in_session(source.key.destination));
  }
  // True if `endpoint` is an address of a call that holds an address of the range.
  bool is_in_session(const Endpoint& endpoint) const {
    return std::ranges::any_of(state_.bindings.find_bindings(endpoint), [&](const MediaBinding* binding) {
      return range_.start < binding->range.end && is_holder(binding->call) &&
             !binding->is_local(stream_.key.source);
    });
  }
  // True if `source` arrives on a port that its own call still holds, and another call holds this range's.
  // A stream that is no older than that other call may also have started just after its own call ended.
  bool is_coincidence(const Stream& source, const StreamRange& range) const {
    const Duration margin = precedes_holders(source.first_time) ? 0 : 2 * kTimeTolerance;
    const auto is_own_binding = [&](const MediaBinding* binding) {
      return range_.start < binding->range.end + margin &&
             state_.peers.is_confirmed(*binding, range_.start) &&
             range.verdict.is_attributed_to(binding->call);
    };
    return has_holder() && !is_holder(range.verdict) &&
           std::ranges::any_of(state_.bindings.find_bindings(source.key.destination), is_own_binding);
  }
  Timestamp get_earliest_origin_start() const {
    Timestamp start = range_.start;
    for (const Origin& origin : range_.origins) {
      const Stream* source = state_.streams.find_stream(origin.stream);
      if (source) start = std::min(start, source->get_run_start(source->find_range_index(range_.start)));
    }
    return start;
  }

  const EngineState& state_;
  const Stream& stream_;
  const size_t range_index_;
  const StreamRange& range_ = stream_.ranges[range_index_];
  BindingMatches matches_ = match_bindings(state_, stream_, range_index_);
  const Assessment addresses_ = assess_addresses(state_, stream_, range_index_, matches_);
  const std::string* awaited_node_ = nullptr;
  bool expects_revision_ = false;
};

}  // namespace

Evaluation evaluate_range(const EngineState& state, const Stream& stream, size_t range_index) {
  return Evaluator(state, stream, range_index).evaluate_range();
}

}  // namespace callcap
