#include "attribution/binding_table.h"

#include <algorithm>

#include "base/prefetch_stages.h"

namespace callcap {
namespace {

constexpr size_t kMaxPrefetchedCount = 8;

void insert_binding(auto& bindings, const MediaBinding& binding) {
  bindings.insert(std::ranges::lower_bound(bindings, binding.id, {}, &MediaBinding::id), &binding);
}

// RTP and RTCP normally get one key.
Endpoint get_even_port(Endpoint peer) {
  peer.port &= ~1U;
  return peer;
}

void insert_into_index(auto& index, const Endpoint& rtp, const Endpoint& rtcp, const MediaBinding& binding) {
  if (rtp.port == 0) return;
  insert_binding(index[rtp], binding);
  if (rtcp != rtp) insert_binding(index[rtcp], binding);
}

void erase_from_index(auto& index, const Endpoint& rtp, const Endpoint& rtcp, const MediaBinding& binding) {
  if (rtp.port == 0) return;
  for (const Endpoint& endpoint : {rtp, rtcp}) {
    const auto entry = index.find(endpoint);
    entry->second.erase(std::ranges::find(entry->second, &binding));
    if (entry->second.empty()) index.erase(entry);
    if (rtcp == rtp) break;
  }
}

std::span<const MediaBinding* const> find_in_index(const auto& index, const Endpoint& endpoint) {
  const auto entry = index.find(endpoint);
  if (entry == index.end()) return {};
  return entry->second;
}

bool is_linked(const MediaBinding& binding) { return binding.call.root != binding.call.leg; }

// Returns the key of `binding` among the tapped ones, or port 0 if it is none of them.
Endpoint get_tapped_port(const MediaBinding& binding) {
  return binding.is_tapped && binding.has_peer() ? Endpoint{{}, binding.local.port} : Endpoint{};
}

auto get_indexed_fields(const MediaBinding& binding) {
  return std::tie(binding.call.leg, binding.call.root, binding.local, binding.local_rtcp, binding.is_tapped);
}

}  // namespace

MediaBinding make_media_binding(Binding binding) {
  return {.id = binding.id,
          .call = {binding.identity.leg, binding.identity.root, binding.range.start,
                   std::min(binding.call_start, binding.range.start), /*reuse_time=*/0,
                   binding.identity.call_start},
          .local = binding.local,
          .local_rtcp = binding.local_rtcp.port == 0 ? binding.local : binding.local_rtcp,
          .peer = binding.peer,
          .peer_rtcp = binding.peer_rtcp,
          .signaling_address = binding.signaling_address,
          .range = binding.range,
          .call_start = binding.is_start_missed ? 0 : binding.call_start,
          .answer_time = binding.answer_time,
          .sender = std::move(binding.sender),
          .is_shed = binding.identity.is_shed,
          .is_encrypted = binding.is_encrypted,
          .is_tcp = binding.is_tcp,
          .is_relay_port = binding.is_relay_port,
          .is_forwarded = binding.is_forwarded,
          .is_originated = binding.is_originated,
          .is_inherited = binding.is_inherited,
          .is_sender_off_route = binding.is_sender_off_route,
          .route_node = std::move(binding.route_node),
          .is_ended_by_message = binding.is_ended_by_message,
          .hep = binding.hep,
          .peer_party = binding.peer_role == DialogRole::kCaller ? Party::kCaller : Party::kCallee,
          .media_type = std::move(binding.media_type),
          .rtp_maps = std::move(binding.rtp_maps)};
}

std::optional<MediaBinding> BindingTable::store_binding(const MediaBinding& binding, Timestamp now) {
  prefetch_index(binding.local, binding.peer);
  bindings_by_local_.prefetch(binding.local_rtcp);
  std::optional<MediaBinding> previous;
  const auto [position, is_new] = entries_.try_emplace(binding.id);
  Entry& entry = position->second;
  const bool changes_indexes = is_new || get_indexed_fields(*entry.binding) != get_indexed_fields(binding);
  if (!is_new) {
    if (changes_indexes) remove_from_indexes(*entry.binding);
    previous = std::move(*entry.binding);
  }
  entry.expiry_time = std::max(now, binding.range.end) + kRetention;
  *entry.binding = binding;
  if (previous) {
    entry.binding->expired_media_time = previous->expired_media_time;
    entry.binding->expired_media_peer = previous->expired_media_peer;
  }
  if (changes_indexes) add_to_indexes(*entry.binding);
  return previous;
}

BindingList BindingTable::list_received_offers() const {
  BindingList offers;
  for (const auto& [id, entry] : entries_) {
    if (!entry.binding->has_local() && entry.binding->range.end == kMaxTimestamp)
      offers.push_back(entry.binding.get());
  }
  std::ranges::sort(offers, {}, &MediaBinding::id);
  return offers;
}

Timestamp BindingTable::find_call_start(const MediaBinding& binding) const {
  if (binding.call_start != 0) return binding.call_start;
  Timestamp start = kMaxTimestamp;
  for (const MediaBinding* other : list_call_bindings(binding.call)) {
    if (other->call_start != 0) start = std::min(start, other->call_start);
  }
  return start == kMaxTimestamp ? 0 : start;
}

Timestamp BindingTable::find_reuse_time(const CallReference& call) const {
  Timestamp time = 0;
  const auto entry = bindings_by_leg_.find(call.leg);
  if (entry == bindings_by_leg_.end()) return time;
  for (const MediaBinding* other : entry->second.bindings) prefetch_memory(other, sizeof(MediaBinding));
  for (const MediaBinding* other : entry->second.bindings) {
    if (other->call.reuse_time <= call.time) time = std::max(time, other->call.reuse_time);
    if (other->is_inherited && other->range.start < call.call_start - kTimeTolerance)
      time = std::max(time, call.call_start - kTimeTolerance);
    if (other->has_peer() && other->range.end <= call.call_start)
      time = std::max({time, other->range.end, call.call_start - kTimeTolerance});
  }
  return time;
}

void BindingTable::expire_bindings(Timestamp now, const std::function<bool(const MediaBinding&)>& is_needed) {
  std::vector<std::pair<uint64_t, const MediaBinding*>> expired;
  for (const auto& [id, entry] : entries_) {
    if (entry.expiry_time <= now) expired.emplace_back(id, entry.binding.get());
  }
  std::ranges::sort(expired);
  const auto get_binding = [&](size_t index) { return expired[index].second; };
  run_prefetch_stages(
      expired.size(), [&](size_t index) { prefetch_memory(get_binding(index), sizeof(MediaBinding)); },
      [&](size_t index) {
        const MediaBinding& binding = *get_binding(index);
        prefetch_index(binding.local, binding.peer);
        bindings_by_local_.prefetch(binding.local_rtcp);
        bindings_by_leg_.prefetch(binding.call.leg);
      },
      [&](size_t index) {
        if (is_needed(*get_binding(index))) return;
        remove_from_indexes(*get_binding(index));
        entries_.erase(entries_.find(expired[index].first));
      });
}

void BindingTable::prefetch_index(const Endpoint& local, const Endpoint& peer) const {
  bindings_by_local_.prefetch(local);
  bindings_by_peer_.prefetch(get_even_port(peer));
}

void BindingTable::prefetch_bindings(const Endpoint& local, size_t size) const {
  const auto bindings = find_bindings(local);
  for (const MediaBinding* binding : bindings.first(std::min(bindings.size(), kMaxPrefetchedCount)))
    prefetch_memory(binding, size);
}

const MediaBinding* BindingTable::find_binding(uint64_t id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : entry->second.binding.get();
}

std::span<const MediaBinding* const> BindingTable::find_bindings(const Endpoint& local) const {
  return find_in_index(bindings_by_local_, local);
}

std::span<const MediaBinding* const> BindingTable::find_peer_bindings(const Endpoint& peer) const {
  return find_in_index(bindings_by_peer_, get_even_port(peer));
}

std::span<const MediaBinding* const> BindingTable::find_tapped_bindings(uint16_t port) const {
  return find_in_index(tapped_bindings_by_port_, {{}, port});
}

BindingList BindingTable::list_pair_bindings(const Endpoint& local, const Endpoint& peer) const {
  auto bindings = find_bindings(local);
  if (bindings.size() > kMaxUnsharedCount && find_peer_bindings(peer).size() < bindings.size())
    bindings = find_peer_bindings(peer);
  BindingList result;
  std::ranges::copy_if(bindings, std::back_inserter(result), [&](const MediaBinding* binding) {
    return binding->is_peer(peer) && binding->is_local(local);
  });
  return result;
}

BindingList BindingTable::list_call_bindings(const CallReference& call) const {
  BindingList result;
  for (const LegId& leg : {call.leg, call.root}) {
    if (const auto entry = bindings_by_leg_.find(leg); entry != bindings_by_leg_.end()) {
      std::ranges::copy_if(entry->second.bindings, std::back_inserter(result),
                           [&](const MediaBinding* binding) { return binding->call.is_same_call(call); });
    }
    if (call.leg == call.root) break;
  }
  return result;
}

BindingList BindingTable::list_call_bindings(const CallReference& call, const Endpoint& local) const {
  BindingList result;
  const auto add_bindings = [&](std::span<const MediaBinding* const> bindings) {
    std::ranges::copy_if(bindings, std::back_inserter(result), [&](const MediaBinding* binding) {
      return binding->call.is_same_call(call) && binding->is_local(local);
    });
  };
  const auto bindings = find_bindings(local);
  if (bindings.size() > kMaxUnsharedCount) {
    add_bindings(list_call_bindings(call));
  } else {
    add_bindings(bindings);
  }
  return result;
}

void BindingTable::add_expired_media(const CallReference& call, const Endpoint& local, const Endpoint& peer,
                                     Timestamp last_time) {
  for (const MediaBinding* binding : list_call_bindings(call, local)) {
    if (last_time <= std::max(binding->expired_media_time, binding->range.start + kTimeTolerance)) continue;
    MediaBinding& stored = *entries_.find(binding->id)->second.binding;
    stored.expired_media_time = last_time;
    stored.expired_media_peer = peer;
  }
}

std::vector<MediaBinding> BindingTable::list_leg_bindings(const LegId& leg) const {
  std::vector<MediaBinding> result;
  if (const auto entry = bindings_by_leg_.find(leg); entry != bindings_by_leg_.end()) {
    for (const MediaBinding* binding : entry->second.bindings) result.push_back(*binding);
  }
  return result;
}

LegId BindingTable::find_root(const CallReference& call) const {
  if (call.root != call.leg) return call.root;
  const auto entry = bindings_by_leg_.find(call.leg);
  if (entry == bindings_by_leg_.end() || entry->second.linked_count == 0) return call.root;
  for (const MediaBinding* binding : entry->second.bindings) {
    if (is_linked(*binding) && binding->call.is_same_call(call)) return binding->call.root;
  }
  return call.root;
}

CallReference BindingTable::select_media_leg(const CallReference& call) const {
  CallReference result = call;
  if (bindings_by_leg_.contains(call.root)) result.leg = call.root;
  result.reuse_time = std::max(result.reuse_time, find_reuse_time(result));
  return result;
}

void BindingTable::rebuild_indexes() {
  for (const auto& [id, entry] : entries_) add_to_indexes(*entry.binding);
}

void BindingTable::add_to_indexes(const MediaBinding& binding) {
  LegBindings& leg = bindings_by_leg_[binding.call.leg];
  insert_binding(leg.bindings, binding);
  leg.linked_count += is_linked(binding);
  insert_into_index(tapped_bindings_by_port_, get_tapped_port(binding), get_tapped_port(binding), binding);
  insert_into_index(bindings_by_local_, binding.local, binding.local_rtcp, binding);
  insert_into_index(bindings_by_peer_, get_even_port(binding.peer), get_even_port(binding.peer_rtcp),
                    binding);
}

void BindingTable::remove_from_indexes(const MediaBinding& binding) {
  const auto leg = bindings_by_leg_.find(binding.call.leg);
  std::erase(leg->second.bindings, &binding);
  leg->second.linked_count -= is_linked(binding);
  if (leg->second.bindings.empty()) bindings_by_leg_.erase(leg);
  erase_from_index(tapped_bindings_by_port_, get_tapped_port(binding), get_tapped_port(binding), binding);
  erase_from_index(bindings_by_local_, binding.local, binding.local_rtcp, binding);
  erase_from_index(bindings_by_peer_, get_even_port(binding.peer), get_even_port(binding.peer_rtcp), binding);
}

}  // namespace callcap
