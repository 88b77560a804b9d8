#include "capture/filter_table.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>

#include <algorithm>

namespace callcap {
namespace {

constexpr uint64_t kShedFilterLifetimeNs = kShedFilterLifetime * 1000;

hook::HookEndpoint to_hook_endpoint(const Endpoint& endpoint) {
  hook::HookEndpoint result{.port = htons(endpoint.port)};
  std::memcpy(result.address, endpoint.address.bytes.data(), sizeof(result.address));
  return result;
}

Endpoint from_hook_endpoint(const hook::HookEndpoint& endpoint) {
  return {std::bit_cast<IpAddress>(endpoint.address), ntohs(static_cast<uint16_t>(endpoint.port))};
}

hook::ShedKey make_shed_key(const Endpoint& local, const Endpoint& remote, uint32_t ssrc) {
  return {to_hook_endpoint(local), to_hook_endpoint(remote), htonl(ssrc)};
}

uint32_t get_bit_index(const Endpoint& endpoint, uint32_t flag) {
  const hook::HookEndpoint hook_endpoint = to_hook_endpoint(endpoint);
  const uint32_t index = hook::get_filter_index(&hook_endpoint);
  return index / hook::kFilterEntriesPerByte * 8 + hook::get_filter_shift(index) + std::countr_zero(flag);
}

}  // namespace

void FilterTable::set_excluded_tcp_ports(std::span<const uint16_t> ports) {
  Bytes bitmap(sizeof(state_.excluded_tcp_ports));
  for (const uint16_t port : ports) bitmap[port / 8] |= 1 << port % 8;
  std::ranges::copy(bitmap, state_.excluded_tcp_ports);
}

void FilterTable::apply_updates(std::span<const FilterUpdate> updates, uint64_t now_ns) {
  if (now_ns >= next_expiry_scan_ns_) remove_expired_shed_filters(now_ns);
  for (const FilterUpdate& update : updates) {
    switch (update.action) {
      case FilterUpdate::Action::kCapture:
        if (captured_endpoints_.insert(update.local).second)
          add_flag_reference(update.local, hook::kCaptureFlag);
        break;
      case FilterUpdate::Action::kRemoveCapture:
        if (captured_endpoints_.erase(update.local) != 0)
          remove_flag_reference(update.local, hook::kCaptureFlag);
        break;
      case FilterUpdate::Action::kShed:
        add_shed_filter({update.local, update.remote, update.ssrc}, now_ns);
        break;
      case FilterUpdate::Action::kRemoveShed:
        remove_shed_filter({update.local, update.remote, update.ssrc});
        break;
    }
  }
}

void FilterTable::remove_stale_filters() {
  Bytes entries(sizeof(state_.filter_entries));
  for (const auto& [bit_index, count] : bit_reference_counts_) entries[bit_index / 8] |= 1 << bit_index % 8;
  std::ranges::copy(entries, state_.filter_entries);

  std::vector<hook::ShedKey> stale_keys;
  hook::ShedKey key{};
  for (const void* previous = nullptr; bpf_map_get_next_key(shed_map_descriptor_, previous, &key) == 0;
       previous = &key) {
    const ShedStream stream{from_hook_endpoint(key.local), from_hook_endpoint(key.remote), ntohl(key.ssrc)};
    if (!shed_expiries_ns_.contains(stream)) stale_keys.push_back(key);
  }
  for (const hook::ShedKey& stale_key : stale_keys) bpf_map_delete_elem(shed_map_descriptor_, &stale_key);
}

void FilterTable::add_shed_filter(const ShedStream& stream, uint64_t now_ns) {
  const hook::ShedKey key = std::apply(make_shed_key, stream);
  const uint64_t expiry_ns = now_ns + kShedFilterLifetimeNs;
  if (bpf_map_update_elem(shed_map_descriptor_, &key, &expiry_ns, BPF_ANY) != 0) return;
  if (shed_expiries_ns_.insert_or_assign(stream, expiry_ns).second)
    add_flag_reference(std::get<0>(stream), hook::kShedFlag);
}

void FilterTable::remove_shed_filter(const ShedStream& stream) {
  // The kernel map can hold the filter of an earlier process.
  const hook::ShedKey key = std::apply(make_shed_key, stream);
  bpf_map_delete_elem(shed_map_descriptor_, &key);
  if (shed_expiries_ns_.erase(stream) != 0) remove_flag_reference(std::get<0>(stream), hook::kShedFlag);
}

void FilterTable::remove_expired_shed_filters(uint64_t now_ns) {
  next_expiry_scan_ns_ = now_ns + kShedFilterLifetimeNs;
  std::vector<ShedStream> expired_streams;
  for (const auto& [stream, expiry_ns] : shed_expiries_ns_) {
    if (expiry_ns <= now_ns) expired_streams.push_back(stream);
  }
  for (const ShedStream& stream : expired_streams) remove_shed_filter(stream);
}

void FilterTable::add_flag_reference(const Endpoint& endpoint, uint32_t flag) {
  const uint32_t bit_index = get_bit_index(endpoint, flag);
  ++bit_reference_counts_[bit_index];
  state_.filter_entries[bit_index / 8] |= 1 << bit_index % 8;
}

void FilterTable::remove_flag_reference(const Endpoint& endpoint, uint32_t flag) {
  const uint32_t bit_index = get_bit_index(endpoint, flag);
  if (--bit_reference_counts_[bit_index] != 0) return;
  bit_reference_counts_.erase(bit_index);
  state_.filter_entries[bit_index / 8] &= ~(1 << bit_index % 8);
}

}  // namespace callcap
