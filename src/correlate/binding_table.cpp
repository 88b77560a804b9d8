#include "correlate/binding_table.h"

#include <algorithm>

namespace callcap {

MediaBinding make_media_binding(Binding binding) {
  return {.id = binding.id,
          .call = {binding.identity.leg, binding.identity.root},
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
  if (!is_new) {
    remove_from_indexes(entry.binding);
    previous = std::move(entry.binding);
  }
  entry = {std::max(now, binding.range.end) + kRetention, binding};
  add_to_indexes(entry.binding);
  return previous;
}

void BindingTable::expire_bindings(Timestamp now, const std::function<bool(const MediaBinding&)>& is_needed) {
  std::erase_if(entries_, [&](const auto& item) {
    if (item.second.expiry_time > now || is_needed(item.second.binding)) return false;
    remove_from_indexes(item.second.binding);
    return true;
  });
}

std::span<const MediaBinding* const> BindingTable::find_bindings(const Endpoint& local) const {
  const auto entry = bindings_by_endpoint_.find(local);
  if (entry == bindings_by_endpoint_.end()) return {};
  return entry->second;
}

CallReference BindingTable::select_media_leg(const CallReference& call) const {
  return binding_counts_.contains(call.root) ? CallReference{call.root, call.root} : call;
}

void BindingTable::rebuild_indexes() {
  for (const auto& [id, entry] : entries_) add_to_indexes(entry.binding);
}

void BindingTable::add_to_indexes(const MediaBinding& binding) {
  ++binding_counts_[binding.call.leg];
  for (const Endpoint& endpoint : {binding.local, binding.local_rtcp}) {
    auto& bindings = bindings_by_endpoint_[endpoint];
    bindings.insert(std::ranges::lower_bound(bindings, binding.id, {}, &MediaBinding::id), &binding);
    if (binding.local == binding.local_rtcp) break;
  }
}

void BindingTable::remove_from_indexes(const MediaBinding& binding) {
  if (--binding_counts_[binding.call.leg] == 0) binding_counts_.erase(binding.call.leg);
  for (const Endpoint& endpoint : {binding.local, binding.local_rtcp}) {
    const auto entry = bindings_by_endpoint_.find(endpoint);
    entry->second.erase(std::ranges::find(entry->second, &binding));
    if (entry->second.empty()) bindings_by_endpoint_.erase(entry);
    if (binding.local == binding.local_rtcp) break;
  }
}

}  // namespace callcap
