#include "correlate/filter_manager.h"

#include <algorithm>

#include "base/prefetch_stages.h"

namespace callcap {
namespace {

// Bound on the time from a FilterUpdate to its effect in the kernel.
constexpr Duration kFilterLatency = 500 * kMillisecond;
// Exceeds the lifetime of a shed filter at 90 kHz.
constexpr uint32_t kMaxHiddenTickCount = 1 << 20;

// True if a shed filter of `stream` can have matched the RTP that precedes `prefix`.
bool can_filter_match(const Stream& stream, uint64_t prefix) {
  if (stream.shed_until == 0) return false;
  return std::ranges::any_of(stream.ranges, [&](const StreamRange& range) {
    const uint32_t start = get_shed_window_start(range.first_prefix);
    return range.verdict.is_shed &&
           static_cast<uint32_t>(prefix - start) < static_cast<uint32_t>(stream.last_prefix - start) +
                                                       uint64_t{kShedFilterWindow} + kMaxHiddenTickCount;
  });
}

// True if `range` repeats the RTP of `filtered` from its first packet, which precedes every filter's
// timestamps, and `stream` lacks no packet until `end`.
bool is_complete_replay(const Stream& filtered, const Stream& stream, const StreamRange& range,
                        Timestamp end) {
  return stream.id != filtered.id && range.first_prefix == filtered.ranges.front().first_prefix &&
         stream.errors.lost_packet_count == 0 && !stream.rtp_statistics.has_skipped_packets() &&
         stream.last_time >= end;
}

}  // namespace

void FilterManager::capture_endpoint(const Endpoint& endpoint, const LegId& leg, Timestamp start) {
  if (!is_captured(endpoint)) {
    installation_times_.emplace(endpoint, get_update_time());
    emit_capture_filter(endpoint, get_update_time());
  }
  has_had_filter_ = true;
  const TimeRange range = {start, captured_endpoints_.at(endpoint) + kFilterLatency};
  if (range.is_empty()) return;
  if (!exposures_.empty() && exposures_.back().leg == leg) {
    exposures_.back().range = enclose_ranges(exposures_.back().range, range);
  } else {
    exposures_.push_back({leg, range});
  }
  exposures_.back().request_time = state_.now;
}

void FilterManager::add_unannounced_port(const MediaBinding& offer, const TimeRange& range) {
  if (!offer.is_shed && (has_had_filter_ || !offer.is_forwarded))
    exposures_.push_back({offer.call.leg, {range.start, range.end + kFilterLatency}, state_.now});
}

void FilterManager::add_open_offers(const TimeRange& slice) {
  if (!has_media_loss(slice)) return;
  for (const MediaBinding* offer : state_.bindings.list_received_offers()) {
    if (offer->range.start < slice.end) add_unannounced_port(*offer, intersect_ranges(offer->range, slice));
  }
}

void FilterManager::add_filter_delay(const TimeRange& range) {
  state_.delayed_until = range.end;
  for (Exposure& exposure : exposures_) {
    if (exposure.request_time >= range.start) exposure.range.end = std::max(exposure.range.end, range.end);
  }
}

void FilterManager::report_exposures(Timestamp time) {
  std::erase_if(shed_overlaps_, [&](const ShedOverlap& overlap) {
    if (overlap.range.end >= time) return false;
    if (can_have_hidden_packets(overlap)) {
      state_.add_gap(overlap.call.leg, overlap.range, "shed",
                     "The filter of a shed call still matched " + format_addresses(overlap.key));
    }
    return true;
  });
  std::erase_if(exposures_, [&](const Exposure& exposure) {
    if (exposure.range.end >= time) return false;
    const TimeRange loss = unmatched_losses_.find_overlap(exposure.range);
    if (!loss.is_empty()) {
      state_.add_gap(exposure.leg, loss, "capture_overflow",
                     "Unmatched UDP was dropped before the filter for this call's media port was installed");
    }
    return true;
  });
}

// The filter hid only RTP with its SSRC and timestamps. That would appear as the filter ends, unless the call
// ended first.
bool FilterManager::can_have_hidden_packets(const ShedOverlap& overlap) const {
  const TimeRange window = {overlap.range.start, overlap.range.end + kTimeTolerance};
  const auto slots = state_.streams.find_slots(overlap.local);
  const auto filtered = std::ranges::find(slots, overlap.key,
                                          [&](uint32_t index) { return state_.streams.get_slot(index).key; });
  bool has_other_sender = false;
  for (const uint32_t index : slots) {
    const Stream& stream = state_.streams.get_slot(index);
    if (stream.key.kind != StreamKind::kRtp || !stream.key.has_same_addresses(overlap.key)) continue;
    for (const StreamRange& range : stream.ranges) {
      if (range.start < window.start || range.verdict.is_shed) continue;
      const bool can_match =
          stream.key.ssrc == overlap.key.ssrc &&
          (filtered == slots.end() ||
           (can_filter_match(state_.streams.get_slot(*filtered), range.first_prefix) &&
            !is_complete_replay(state_.streams.get_slot(*filtered), stream, range, overlap.range.end)));
      if (can_match && range.start < window.end) return true;
      has_other_sender |= !can_match;
    }
  }
  const auto outlasts_filter = [&](const MediaBinding* binding) {
    return binding->call.is_same_call(overlap.call) && std::min(binding->range.end, state_.now) >= window.end;
  };
  return !has_other_sender &&
         std::ranges::none_of(state_.bindings.find_bindings(overlap.local), outlasts_filter);
}

// As when a relay forwards an earlier call's sender into a shed call that has the same SSRC.
bool FilterManager::would_hide_other_call(const Stream& stream) const {
  return std::ranges::any_of(state_.streams.find_slots(stream.get_local_endpoint()), [&](uint32_t index) {
    const Stream& other = state_.streams.get_slot(index);
    return other.key.kind == StreamKind::kRtp && other.key.ssrc == stream.key.ssrc &&
           other.get_remote_endpoint() == stream.get_remote_endpoint() &&
           other.last_time > state_.now - kSecond && !other.ranges.back().verdict.is_shed;
  });
}

Timestamp FilterManager::get_reported_until() const {
  Timestamp time = kMaxTimestamp;
  for (const Exposure& exposure : exposures_) {
    const TimeRange loss = unmatched_losses_.find_overlap(exposure.range);
    if (!loss.is_empty()) time = std::min(time, loss.start);
  }
  return time;
}

bool FilterManager::is_endpoint_in_use(const Endpoint& endpoint) const {
  return !std::ranges::all_of(state_.bindings.find_bindings(endpoint), &MediaBinding::is_shed) ||
         !std::ranges::all_of(state_.bindings.find_peer_bindings(endpoint), &MediaBinding::is_shed) ||
         std::ranges::any_of(state_.streams.find_slots(endpoint), [&](uint32_t index) {
           const auto& ranges = state_.streams.get_slot(index).ranges;
           return std::ranges::any_of(ranges,
                                      [](const StreamRange& range) { return range.verdict.is_captured(); });
         });
}

void FilterManager::remove_unused_filters() {
  const size_t count = installation_times_.size() / kTicksPerSlice + 1;
  std::vector<Endpoint> endpoints;
  endpoints.reserve(count);
  auto entry = installation_times_.lower_bound(next_checked_endpoint_);
  for (; endpoints.size() < count && entry != installation_times_.end(); ++entry)
    endpoints.push_back(entry->first);
  next_checked_endpoint_ = entry == installation_times_.end() ? Endpoint{} : entry->first;
  const BindingTable& bindings = state_.bindings;
  run_prefetch_stages(
      endpoints.size(), [&](size_t index) { bindings.prefetch_index(endpoints[index], endpoints[index]); },
      [&](size_t index) {
        auto users = bindings.find_bindings(endpoints[index]);
        if (users.empty()) users = bindings.find_peer_bindings(endpoints[index]);
        if (!users.empty()) __builtin_prefetch(&users.front()->is_shed);
      },
      [&](size_t index) {
        const Endpoint& endpoint = endpoints[index];
        if (is_endpoint_in_use(endpoint)) return;
        state_.output.filter_updates.push_back({FilterUpdate::Action::kRemoveCapture, endpoint});
        captured_endpoints_.erase(endpoint);
        installation_times_.erase(endpoint);
      });
}

void FilterManager::emit_all_filters() {
  for (const auto& [endpoint, time] : installation_times_) emit_capture_filter(endpoint, time);
}

void FilterManager::emit_capture_filter(const Endpoint& endpoint, Timestamp installation_time) {
  captured_endpoints_.emplace(endpoint, installation_time);
  state_.output.filter_updates.push_back({FilterUpdate::Action::kCapture, endpoint});
}

void FilterManager::update_shed_filter(Stream& stream) {
  const Verdict& verdict = stream.ranges.back().verdict;
  if (!stream.has_shed_filter && !(verdict.is_shed && stream.key.kind == StreamKind::kRtp)) return;
  bool is_held = false;
  bool is_contested = false;
  for (const MediaBinding* binding : state_.bindings.find_bindings(stream.get_local_endpoint())) {
    if (binding->range.end > state_.now)
      (verdict.is_attributed_to(binding->call) ? is_held : is_contested) = true;
  }
  if (!verdict.is_shed || !is_held || is_contested || would_hide_other_call(stream)) {
    if (stream.has_shed_filter) emit_shed_filter(stream, false);
  } else if (stream.shed_until - kFilterLatency <= get_update_time() + kShedFilterLifetime / 2) {
    // Long after the packets that justify it, a filter could hide another call.
    if (get_update_time() < state_.now + kShedFilterLifetime) emit_shed_filter(stream, true);
  }
}

void FilterManager::yield_shed_filter(Stream& stream, const MediaBinding& binding) {
  if (stream.has_shed_filter) emit_shed_filter(stream, false);
  // A binding from a backlog can be of a call before the shed one.
  if (stream.first_time > binding.range.start + kEarlyMediaTime) return;
  const TimeRange hidden = {std::max(binding.call_start, binding.range.start - kSecond), stream.shed_until};
  // The filter also hides the new call if that has the same addresses and SSRC.
  if (!binding.is_shed && !hidden.is_empty() &&
      (binding.is_peer(stream.key.source) || binding.is_peer(stream.key.destination))) {
    shed_overlaps_.push_back({binding.call, binding.local, stream.key, hidden});
  }
}

void FilterManager::emit_shed_filter(Stream& stream, bool is_installed) {
  stream.has_shed_filter = is_installed;
  const Timestamp effect_time = get_update_time() + kFilterLatency;
  stream.shed_until =
      is_installed ? effect_time + kShedFilterLifetime : std::min(stream.shed_until, effect_time);
  state_.output.filter_updates.push_back(
      {is_installed ? FilterUpdate::Action::kShed : FilterUpdate::Action::kRemoveShed,
       stream.get_local_endpoint(), stream.get_remote_endpoint(), stream.key.ssrc,
       get_shed_window_start(stream.last_prefix)});
}

}  // namespace callcap
