#include "codec/srtp_key_cache.h"

#include <algorithm>

#include "protocol/media_keys.h"

namespace callcap {
namespace {

std::vector<SrtpKey> find_signaled_keys(std::span<const Fragment> fragments) {
  std::vector<SrtpKey> keys;
  for (const Fragment& fragment : fragments) {
    for (const Track& track : fragment.tracks) {
      if (!track.is_signaling) continue;
      for (const PacketRecord& packet : track.packets) {
        const ByteView frame =
            fragment.payloads.get_view().subspan(packet.payload_offset, packet.payload_size);
        std::ranges::copy(find_srtp_keys(as_text(frame)), std::back_inserter(keys));
      }
    }
  }
  return keys;
}

}  // namespace

CallKeys SrtpKeyCache::collect_keys(uint64_t placement_key, std::span<const Fragment> fragments) {
  if (fragments.empty()) return {};
  std::vector<SrtpKey> keys = find_signaled_keys(fragments);
  std::ranges::reverse(keys);
  return merge_keys(placement_key, fragments[0].slice, {std::move(keys)});
}

CallKeys SrtpKeyCache::merge_keys(uint64_t placement_key, int64_t slice, const CallKeys& added) {
  const std::lock_guard lock(mutex_);
  if (added.keys.empty() && !calls_.contains(placement_key)) return {};
  Call& call = calls_.try_emplace(placement_key, Call{.first_slice = slice}).first->second;
  call.first_slice = std::min(call.first_slice, slice - added.age / kSliceDuration);
  call.idle_slice_count = 0;
  for (auto key = added.keys.rbegin(); key != added.keys.rend(); ++key) {
    std::erase(call.keys, *key);
    if (call.keys.size() == kMaxKeysPerCall) call.keys.pop_back();
    call.keys.insert(call.keys.begin(), *key);
  }
  return {call.keys, (slice - call.first_slice) * kSliceDuration};
}

void SrtpKeyCache::erase_idle_calls() {
  const std::lock_guard lock(mutex_);
  absl::erase_if(calls_, [](auto& entry) { return ++entry.second.idle_slice_count > kMaxIdleSliceCount; });
}

}  // namespace callcap
