#include <algorithm>

#include "attribution/range_source.h"

namespace callcap {
namespace {

constexpr SourceKind kKind = SourceKind::kSamePackets;
// Bounds the time in which the kernel routes a packet, and is less than the interval of RTP.
constexpr Duration kMaxRoutingDelay = 5 * kMillisecond;

// A relay forwards between the ports of one session. Equal packets elsewhere can be a coincidence, because
// test tools and announcement servers send the same RTP in many calls.
class OriginFinder {
 public:
  OriginFinder(const RangeContext& context, const BindingMatches& matches)
      : context_(context), matches_(matches) {}

  RangeSource find_source() const {
    RangeSource in_session;
    RangeSource elsewhere;
    Timestamp earliest_start = context_.start;
    for (const Origin& origin : context_.range.origins) {
      const StreamHistory* source = context_.streams.find_history(origin.stream);
      if (!source || !is_plausible_origin(origin, *source)) continue;
      const size_t index = source->find_range_index(context_.start);
      const StreamRange& range = source->ranges[index];
      if (is_in_session(source->key.destination)) {
        add_session_origin(range, source->get_run_start(index), in_session);
      } else if (origin.has_equal_header && !is_coincidence(*source, range)) {
        elsewhere.add_range(kKind, Evidence::kForwardedCopy, range);
        earliest_start = std::min(earliest_start, source->get_run_start(index));
      }
    }
    return in_session.exists() ? in_session : check_other_session(std::move(elsewhere), earliest_start);
  }

 private:
  void add_session_origin(const StreamRange& range, Timestamp run_start, RangeSource& result) const {
    const auto is_holder_leg = [&](const LegId& leg) { return is_holder(matches_, CallReference{leg, leg}); };
    const bool is_foreign = range.state != StreamRange::State::kPending && !range.verdict.is_attributed() &&
                            std::ranges::none_of(range.verdict.candidates, is_holder_leg) &&
                            has_port_holder() && precedes_holders(run_start);
    if (!is_foreign) return result.add_range(kKind, Evidence::kForwardedCopy, range);
    result.add_ownership(kKind, Evidence::kForwardedCopy,
                         {.kind = Ownership::Kind::kForeign, .candidates = range.verdict.candidates});
  }

  // `source` arrived on no port of a call that holds the range's addresses.
  RangeSource check_other_session(RangeSource source, Timestamp origin_start) const {
    if (!source.exists() || !has_port_holder() || is_holder(matches_, source.ownership)) return source;
    if (context_.stream.is_received && context_.is_rtp() &&
        find_sender_source(context_, matches_).ownership.is_attributed()) {
      return {};
    }
    // A stream that is older than a call cannot have the sequence numbers of that call's by coincidence.
    if (source.ownership.is_attributed() && precedes_holders(origin_start)) return source;
    const bool is_start_observed = context_.coverage.find_local_loss_start(
                                       {origin_start - kSecond / 2, origin_start + 1}) == kMaxTimestamp;
    if (source.ownership.kind == Ownership::Kind::kUnknown && has_current_pair(matches_) &&
        !precedes_holders(origin_start) && is_start_observed) {
      return {};
    }
    source.ownership.set_ambiguous();
    return source;
  }

  // True if the call of `match` can be the sender or receiver on the range's port.
  bool uses_port(const BindingMatch& match) const {
    if (!match.is_current() || !match.has_local_address()) return false;
    if (!match.is_source) return true;
    const MediaActivity activity = find_media_activity(context_, *match.binding);
    return activity.last_time == 0 || activity.last_time > context_.start - kSecond;
  }
  bool has_port_holder() const {
    return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
      return (match.is_current() && match.has_both_addresses()) || uses_port(match);
    });
  }
  bool precedes_holders(Timestamp time) const {
    return std::ranges::all_of(matches_, [&](const BindingMatch& match) {
      return !match.is_current() || match.address == AddressMatch::kPeerOnly ||
             time < match.binding->call_start - kTimeTolerance;
    });
  }

  // RTP that continues its own sequence does not become an exact copy of another stream, except by
  // coincidence or if it was a rewritten copy of that stream.
  bool is_plausible_origin(const Origin& origin, const StreamHistory& source) const {
    const StreamRange* previous = context_.find_previous_range();
    if (!context_.is_rtp() || !origin.has_equal_header || !previous) return true;
    if (previous->origins.empty() && previous->numbering_sources == std::vector{origin.stream}) return true;
    if (previous->verdict.evidence != Evidence::kForwardedCopy) return !previous->verdict.is_attributed();
    return std::ranges::count(previous->origins, origin.stream, &Origin::stream) > 0 ||
           (!context_.stream.is_received && is_in_session(source.key.destination));
  }

  // True if `endpoint` is another port of a call that holds an address of the range.
  bool is_in_session(const Endpoint& endpoint) const {
    const bool has_holder = std::ranges::any_of(matches_, &BindingMatch::is_current);
    const auto is_used_pair = [&](const BindingMatch& match) {
      return match.has_both_addresses() && uses_port(match);
    };
    return std::ranges::any_of(context_.bindings.find_bindings(endpoint), [&](const MediaBinding* binding) {
      // A relay can keep forwarding from a port that a later SDP has replaced.
      if (binding->is_local(context_.key.source)) return false;
      return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
        return (match.is_current() || !has_holder) && match.binding->call.is_same_call(binding->call) &&
               (match.has_local_address() || std::ranges::none_of(matches_, is_used_pair));
      });
    });
  }

  // True if `source` arrives on a port that its own call still holds, and another call holds this range's.
  // A stream that is no older than that other call may also have started just after its own call ended.
  bool is_coincidence(const StreamHistory& source, const StreamRange& range) const {
    // A relay that is known from its control sends no packet of its own that equals a received one.
    if (!context_.stream.is_received && has_relay_control(context_, matches_, source)) return false;
    const Duration margin = precedes_holders(source.first_time) ? 0 : 2 * kTimeTolerance;
    const Timestamp start = context_.start;
    const auto is_own_binding = [&](const MediaBinding* binding) {
      return start < binding->range.end + margin && range.verdict.is_attributed_to(binding->call) &&
             context_.coverage.covers_binding(*binding, {binding->range.start, start + 1});
    };
    return has_port_holder() && !is_holder(matches_, range.verdict.get_ownership()) &&
           std::ranges::any_of(context_.bindings.find_bindings(source.key.destination), is_own_binding);
  }

  const RangeContext& context_;
  const BindingMatches& matches_;
};

}  // namespace

RangeSource find_origin_source(const RangeContext& context, const BindingMatches& matches) {
  if (context.range.origins.empty()) return {};
  const auto is_removed = [&](const Origin& origin) {
    const StreamHistory* source = context.streams.find_history(origin.stream);
    return !source || source->ranges.front().start > context.start + kTimeTolerance;
  };
  if (context.range.has_lost_evidence && std::ranges::any_of(context.range.origins, is_removed))
    return {kKind, Evidence::kForwardedCopy, context.range.verdict.get_ownership()};
  RangeSource source;
  for (const Origin& origin : context.range.origins) {
    // The translated packet can be the later of the two.
    if (const StreamHistory* other =
            origin.is_translated ? context.streams.find_history(origin.stream) : nullptr)
      source.add_range(kKind, Evidence::kForwardedCopy, other->find_range(context.start + kMaxRoutingDelay));
  }
  if (source.exists()) return source;
  if (context.key.kind != StreamKind::kIcmp) return OriginFinder(context, matches).find_source();
  for (const Origin& origin : context.range.origins) {
    if (const StreamHistory* quoted = context.streams.find_history(origin.stream))
      source.add_range(kKind, Evidence::kQuotedPacket, quoted->find_range(context.start));
  }
  return source;
}

RangeSource find_copy_source(const RangeContext& context) {
  RangeSource source;
  for (const StreamId id : context.stream.dependents) {
    const StreamHistory* copy = context.streams.find_history(id);
    if (!copy || copy->key.kind == StreamKind::kIcmp) continue;
    const StreamRange& range = copy->find_range(context.start + kTimeTolerance);
    if (range.verdict.evidence == Evidence::kBothAddresses && range.origins.size() == 1 &&
        range.origins[0].stream == context.stream.id && range.origins[0].has_equal_header) {
      source.add_range(kKind, Evidence::kForwardedOriginal, range);
    }
  }
  return source;
}

}  // namespace callcap
