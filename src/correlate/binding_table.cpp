#include "correlate/binding_table.h"

#include <algorithm>

namespace callcap {
namespace {

void insert_binding(auto& bindings, const MediaBinding& binding) {
  bindings.insert(std::ranges::lower_bound(bindings, binding.id, {}, &MediaBinding::id), &binding);
}

bool is_linked(const MediaBinding& binding) { return binding.call.root != binding.call.leg; }

auto get_indexed_fields(const MediaBinding& binding) {
  return std::tie(binding.call.leg, binding.call.root, binding.local, binding.local_rtcp);
}

}  // namespace

MediaBinding make_media_binding(Binding binding) {
  return {.id = binding.id,
          .call = {binding.identity.leg, binding.identity.root, binding.range.start,
                   std::min(binding.call_start, binding.range.start)},
          .local = binding.local,
          .local_rtcp = binding.local_rtcp.port == 0 ? binding.local : binding.local_rtcp,
          .peer = binding.peer,
          .peer_rtcp = binding.peer_rtcp,
          .signaling_address = binding.signaling_address,
          .range = binding.range,
          .call_start = binding.is_start_missed ? 0 : binding.call_start,
          .sender = std::move(binding.sender),
          .is_shed = binding.identity.is_shed,
          .is_encrypted = binding.is_encrypted,
          .peer_party = binding.peer_role == DialogRole::kCaller ? Party::kCaller : Party::kCallee,
          .media_type = std::move(binding.media_type),
          .rtp_maps = std::move(binding.rtp_maps)};
}

std::optional<MediaBinding> BindingTable::store_binding(const MediaBinding& binding, Timestamp now) {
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
  if (changes_indexes) add_to_indexes(*entry.binding);
  return previous;
}

Timestamp BindingTable::find_reuse_time(const CallReference& call) const {
  Timestamp time = 0;
  const auto entry = bindings_by_leg_.find(call.leg);
  if (entry == bindings_by_leg_.end()) return time;
  for (const MediaBinding* other : entry->second.bindings) {
    if (other->call.reuse_time <= call.time) time = std::max(time, other->call.reuse_time);
    if (other->has_peer() && other->range.end <= call.call_start)
      time = std::max({time, other->range.end, call.call_start - kTimeTolerance});
  }
  return time;
}

void BindingTable::expire_bindings(Timestamp now, const std::function<bool(const MediaBinding&)>& is_needed) {
  absl::erase_if(entries_, [&](const auto& item) {
    if (item.second.expiry_time > now || is_needed(*item.second.binding)) return false;
    remove_from_indexes(*item.second.binding);
    return true;
  });
}

std::span<const MediaBinding* const> BindingTable::find_bindings(const Endpoint& local) const {
  const auto entry = bindings_by_endpoint_.find(local);
  if (entry == bindings_by_endpoint_.end()) return {};
  return entry->second;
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
  insert_binding(bindings_by_endpoint_[binding.local], binding);
  if (binding.local != binding.local_rtcp) insert_binding(bindings_by_endpoint_[binding.local_rtcp], binding);
}

void BindingTable::remove_from_indexes(const MediaBinding& binding) {
  const auto leg = bindings_by_leg_.find(binding.call.leg);
  std::erase(leg->second.bindings, &binding);
  leg->second.linked_count -= is_linked(binding);
  if (leg->second.bindings.empty()) bindings_by_leg_.erase(leg);
  for (const Endpoint& endpoint : {binding.local, binding.local_rtcp}) {
    const auto entry = bindings_by_endpoint_.find(endpoint);
    entry->second.erase(std::ranges::find(entry->second, &binding));
    if (entry->second.empty()) bindings_by_endpoint_.erase(entry);
    if (binding.local == binding.local_rtcp) break;
  }
}

}  // namespace callcap
