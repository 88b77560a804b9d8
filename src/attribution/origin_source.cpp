#include <algorithm>
#include <array>

#include "attribution/range_source.h"

namespace callcap {
namespace {

constexpr SourceKind kKind = SourceKind::kSamePackets;
// Bounds the time in which the kernel routes a packet, and is less than the interval of RTP.
constexpr Duration kMaxRoutingDelay = 5 * kMillisecond;

// Returns `matches`, in which an ended call with both addresses is active if no other call has obtained them
// and its port is shared. The calls that still hold that port are no likelier to send to its party.
BindingMatches extend_ended_pair(BindingMatches matches) {
  if (has_current_pair(matches)) return matches;
  for (BindingMatch& match : matches) {
    const auto shares_port = [&](const BindingMatch& other) {
      const MediaBinding& binding = *other.binding;
      return binding.local == match.binding->local && !binding.is_offer() && !other.has_same_call(match) &&
             binding.range.overlaps(match.binding->range);
    };
    if (match.has_both_addresses() && !match.is_superseded && std::ranges::any_of(matches, shares_port))
      match.phase = BindingMatch::Phase::kActive;
  }
  return matches;
}

// A relay forwards between the ports of one session. Equal packets elsewhere can be a coincidence, because
// test tools and announcement servers send the same RTP in many calls.
class OriginFinder {
 public:
  OriginFinder(const RangeContext& context, const BindingMatches& matches)
      : context_(context), matches_(extend_ended_pair(matches)) {}

  RangeSource find_source() const {
    RangeSource in_session;
    RangeSource elsewhere;
    Timestamp earliest_start = context_.start;
    for (const auto& [source, index, has_equal_header] : list_inputs()) {
      const StreamRange& range = source->ranges[index];
      if (is_in_session(source->key.destination)) {
        add_session_origin(range, source->get_run_start(index), in_session);
      } else if (has_equal_header && !is_coincidence(*source, range)) {
        elsewhere.add_range(kKind, Evidence::kForwardedCopy, range);
        // An echo has the bytes of the other party.
        if (is_reverse_stream(*source)) elsewhere.ownership.sender = get_other_party(range.verdict.sender);
        earliest_start = std::min(earliest_start, source->get_run_start(index));
      }
    }
    return in_session.exists() ? in_session : check_other_session(std::move(elsewhere), earliest_start);
  }

 private:
  struct Input {
    const StreamHistory* stream = nullptr;
    size_t range_index = 0;
    bool has_equal_header = false;

    const StreamRange& get_range() const { return stream->ranges[range_index]; }
  };
  using Inputs = absl::InlinedVector<Input, 4>;

  bool is_reverse_stream(const StreamHistory& source) const {
    return source.key.source == context_.key.destination && source.key.destination == context_.key.source;
  }
  // True if the range can be the echo of `source`, and no call names another input by holding both addresses.
  bool is_unbound_echo(const StreamHistory& source) const {
    return is_reverse_stream(source) && !has_current_pair(matches_);
  }

  // Returns the origins that can be the range's input. If the call that the addresses name has an equal
  // packet of its own, those of other calls are no evidence.
  Inputs list_inputs() const {
    Inputs inputs;
    Inputs own_inputs;
    for (const Origin& origin : context_.range.origins) {
      const StreamHistory* source = context_.streams.find_history(origin.stream);
      if (!source || !is_plausible_origin(origin, *source)) continue;
      // A source description has the SSRC of its sender, so a report with another SSRC has copied it.
      const bool is_rewritten =
          context_.key.kind == StreamKind::kRtcp && source->key.ssrc != context_.key.ssrc;
      const Input input = {source, source->find_range_index(context_.start),
                           origin.has_equal_header || is_rewritten};
      if (!is_on_other_host(input)) inputs.push_back(input);
      if (input.has_equal_header && (is_named_call(input.get_range().verdict) || is_unbound_echo(*source)))
        own_inputs.push_back(input);
    }
    return own_inputs.empty() ? inputs : own_inputs;
  }

  // True if the owner in `verdict` holds an address of the range and has a party at the other, and no call
  // matches better.
  bool is_named_call(const Verdict& verdict) const {
    const AddressMatch address = has_current_pair(matches_) ? AddressMatch::kBoth : AddressMatch::kHost;
    return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
      return match.is_current() && match.address == address && verdict.is_attributed_to(match.binding->call);
    });
  }

  // A tap also sees the packets that other hosts receive. True if `input` goes to such a host in a call of
  // its own, and neither call is old enough to have lost a port to the other.
  bool is_on_other_host(const Input& input) const {
    const StreamHistory& source = *input.stream;
    const Verdict& verdict = input.get_range().verdict;
    const auto is_relay_output = [](const BindingMatch& match) {
      return match.is_source && match.has_local_address() && match.binding->is_relay_port;
    };
    if (!context_.stream.is_received || source.key.destination.address == context_.key.source.address ||
        !verdict.is_attributed() || is_named_call(verdict) || std::ranges::any_of(matches_, is_relay_output))
      return false;
    const auto is_concurrent_pair = [&](const BindingMatch& match) {
      return match.is_current() && match.address >= AddressMatch::kHost && match.has_local_address() &&
             verdict.get_call().call_start < match.binding->range.start + kTimeTolerance;
    };
    return std::ranges::any_of(matches_, is_concurrent_pair) &&
           !precedes_holders(source.get_run_start(input.range_index)) &&
           arrives_on_own_port(source, verdict, 2 * kTimeTolerance);
  }

  // True if the owner in `verdict` is known to have the destination of `source`, or had it `margin` earlier.
  bool arrives_on_own_port(const StreamHistory& source, const Verdict& verdict, Duration margin) const {
    const Timestamp start = context_.start;
    const StreamKey& key = source.key;
    const auto has_destination = [&](const MediaBinding* binding) {
      return (binding->is_local(key.destination) ||
              (binding->is_local(key.source) && binding->is_nat_of_peer(key.destination.address))) &&
             start - margin < binding->range.end &&
             context_.coverage.covers_binding(*binding, {binding->range.start, start + 1});
    };
    return verdict.is_attributed() &&
           std::ranges::any_of(std::array{key.destination, key.source}, [&](const Endpoint& local) {
             return std::ranges::any_of(context_.bindings.list_call_bindings(verdict.get_call(), local),
                                        has_destination);
           });
  }

  bool has_used_pair() const {
    return std::ranges::any_of(
        matches_, [&](const BindingMatch& match) { return match.has_both_addresses() && uses_port(match); });
  }
  // Many calls can share one address, so that alone does not count beside a call that has both.
  bool holds_address(const Ownership& ownership) const {
    return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
      return match.is_current() && ownership.is_attributed_to(match.binding->call) &&
             (match.has_both_addresses() || !has_used_pair());
    });
  }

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
    if (!source.exists() || !has_port_holder() || holds_address(source.ownership)) return source;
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
    return std::ranges::any_of(context_.bindings.find_bindings(endpoint), [&](const MediaBinding* binding) {
      // A relay can keep forwarding from a port that a later SDP has replaced.
      if (binding->is_local(context_.key.source)) return false;
      return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
        return (match.is_current() || !has_holder) && match.binding->call.is_same_call(binding->call) &&
               (match.has_both_addresses() || (match.is_source && match.has_local_address()) ||
                !has_used_pair());
      });
    });
  }

  // True if `source` arrives on a port that its own call still holds, and another call holds this range's.
  // A stream that is no older than that other call may also have started just after its own call ended.
  bool is_coincidence(const StreamHistory& source, const StreamRange& range) const {
    if (is_unbound_echo(source)) return false;
    // A relay that is known from its control sends no packet of its own that equals a received one.
    if (!context_.stream.is_received && has_relay_control(context_, matches_, source)) return false;
    const Duration margin = precedes_holders(source.first_time) ? 0 : 2 * kTimeTolerance;
    return has_port_holder() && !holds_address(range.verdict.get_ownership()) &&
           arrives_on_own_port(source, range.verdict, margin);
  }

  const RangeContext& context_;
  const BindingMatches matches_;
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
