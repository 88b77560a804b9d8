#include "capture/filter_table.h"

#include <arpa/inet.h>

#include <algorithm>

namespace callcap {
namespace {

constexpr uint64_t kShedFilterLifetimeNs = kShedFilterLifetime * 1000;

hook::HookEndpoint to_hook_endpoint(const Endpoint& endpoint) {
  hook::HookEndpoint result{.port = htons(endpoint.port)};
  std::memcpy(result.address, endpoint.address.bytes.data(), sizeof(result.address));
  return result;
}

uint32_t get_bit_index(const Endpoint& endpoint, uint32_t flag) {
  const hook::HookEndpoint hook_endpoint = to_hook_endpoint(endpoint);
  const uint32_t index = hook::get_filter_index(&hook_endpoint);
  return index / hook::kFilterEntriesPerByte * 8 + hook::get_filter_shift(index) + std::countr_zero(flag);
}

}  // namespace

FilterTable::FilterTable(hook::SharedState& state) : state_(state) {
  for (const auto& bucket : state_.shed_entries)
    has_stale_shed_filters_ |= std::ranges::any_of(bucket, &hook::ShedEntry::stream_hash);
}

void FilterTable::set_sip_tls_ports(std::span<const uint16_t> ports) {
  for (size_t index = 0; index < hook::kMaxSipTlsPortCount; ++index)
    state_.sip_tls_ports[index] = index < ports.size() ? htons(ports[index]) : 0;
}

void FilterTable::set_excluded_tcp_ports(std::span<const uint16_t> ports) {
  Bytes bitmap(sizeof(state_.excluded_tcp_ports));
  for (const uint16_t port : ports) bitmap[port / 8] |= 1 << port % 8;
  std::ranges::copy(bitmap, state_.excluded_tcp_ports);
}

void FilterTable::set_hep_endpoint(const Endpoint& endpoint, uint64_t now_ns) {
  hook::HepListenerState& listener = state_.hep_listener;
  const hook::HookEndpoint hook_endpoint = to_hook_endpoint(endpoint);
  if (listener.known_since_ns != 0 &&
      std::memcmp(&listener.endpoint, &hook_endpoint, sizeof(hook_endpoint)) == 0)
    return;
  listener = {.endpoint = hook_endpoint, .known_since_ns = now_ns};
}

void FilterTable::set_mirrored_addresses(const std::set<IpAddress>& addresses) {
  Bytes bitmap(sizeof(state_.unmirrored_addresses), addresses.empty() ? 0 : 0xff);
  for (const IpAddress& address : addresses) {
    const hook::HookEndpoint endpoint = to_hook_endpoint({address});
    const uint32_t index = hook::hash_address(&endpoint) % hook::kMirroredAddressBitCount;
    bitmap[index / 8] &= ~(1 << index % 8);
  }
  std::ranges::copy(bitmap, state_.unmirrored_addresses);
  has_mirrored_addresses_ = !addresses.empty();
  update_shard_flags();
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
        add_shed_filter(update, now_ns);
        break;
      case FilterUpdate::Action::kRemoveShed:
        remove_shed_filter(hash_stream(update));
        break;
    }
  }
  update_shard_flags();
}

bool FilterTable::remove_stale_filters() {
  Bytes entries(sizeof(state_.filter_entries));
  for (const auto& [bit_index, count] : bit_reference_counts_) entries[bit_index / 8] |= 1 << bit_index % 8;
  std::ranges::copy(entries, state_.filter_entries);

  bool had_shed_filter = false;
  for (auto& bucket : state_.shed_entries) {
    for (hook::ShedEntry& entry : bucket) {
      if (!shed_filters_.contains(entry.stream_hash))
        had_shed_filter |= std::exchange(entry, {}).stream_hash != 0;
    }
  }
  has_stale_shed_filters_ = false;
  update_shard_flags();
  return had_shed_filter;
}

void FilterTable::update_shard_flags() {
  const uint32_t flag = !has_stale_shed_filters_ && !has_mirrored_addresses_ && shed_filters_.empty();
  for (hook::MediaShard& shard : state_.media_shards) {
    // A store would take the cache line from the CPU that writes the shard.
    if (shard.accepts_unfiltered_rtp != flag) shard.accepts_unfiltered_rtp = flag;
  }
}

uint64_t FilterTable::hash_stream(const FilterUpdate& update) const {
  const hook::HookEndpoint local = to_hook_endpoint(update.local);
  const hook::HookEndpoint remote = to_hook_endpoint(update.remote);
  return hook::hash_stream(&local, &remote, htonl(update.ssrc), state_.instance_id);
}

void FilterTable::add_shed_filter(const FilterUpdate& update, uint64_t now_ns) {
  const uint64_t stream_hash = hash_stream(update);
  const std::span bucket = state_.shed_entries[hook::get_shed_bucket_index(stream_hash)];
  auto entry = std::ranges::find(bucket, stream_hash, &hook::ShedEntry::stream_hash);
  if (entry == bucket.end()) {
    entry = std::ranges::min_element(bucket, {}, &hook::ShedEntry::expiry_ns);
    if (entry->expiry_ns > now_ns) return;
  }
  static_assert(kShedFilterWindow == hook::kShedWindowMask + 1);
  const uint64_t expiry_ns =
      (now_ns + kShedFilterLifetimeNs - kShedFilterWindow) & ~uint64_t{hook::kShedWindowMask};
  *entry = {stream_hash, expiry_ns | update.rtp_timestamp >> 8};
  if (shed_filters_.insert_or_assign(stream_hash, ShedFilter{update.local, entry->expiry_ns}).second) {
    add_flag_reference(update.local, hook::kShedFlag);
  }
}

void FilterTable::remove_shed_filter(uint64_t stream_hash) {
  // The bucket can hold the filter of an earlier process.
  for (hook::ShedEntry& entry : state_.shed_entries[hook::get_shed_bucket_index(stream_hash)]) {
    if (entry.stream_hash == stream_hash) entry = {};
  }
  if (const auto filter = shed_filters_.extract(stream_hash))
    remove_flag_reference(filter.mapped().local, hook::kShedFlag);
}

void FilterTable::remove_expired_shed_filters(uint64_t now_ns) {
  next_expiry_scan_ns_ = now_ns + kShedFilterLifetimeNs;
  std::vector<uint64_t> expired_hashes;
  for (const auto& [stream_hash, filter] : shed_filters_) {
    if (filter.expiry_ns <= now_ns) expired_hashes.push_back(stream_hash);
  }
  for (const uint64_t stream_hash : expired_hashes) remove_shed_filter(stream_hash);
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
