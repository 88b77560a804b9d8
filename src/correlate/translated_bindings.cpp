#include "correlate/translated_bindings.h"

#include <algorithm>

#include "correlate/copy_detector.h"

namespace callcap {
namespace {

uint64_t get_translated_id(const MediaBinding& original) { return mix_words(original.id, 1); }

MediaBinding translate_binding(MediaBinding binding, const IpAddress& address) {
  binding.id = get_translated_id(binding);
  binding.local.address = binding.local_rtcp.address = address;
  return binding;
}

// True if the SIP of one party of `binding` came from its end of the flow between `local` and `remote`.
bool has_signaling_host(const BindingTable& bindings, const MediaBinding& binding, const Endpoint& local,
                        const Endpoint& remote) {
  return binding.signaling_address == remote.address ||
         std::ranges::count(bindings.list_pair_bindings(binding.peer, binding.local), local.address,
                            &MediaBinding::signaling_address) > 0;
}

}  // namespace

std::vector<MediaBinding> derive_translated_bindings(const EngineState& state, const Stream& stream,
                                                     size_t range_index) {
  const BindingTable& bindings = state.bindings;
  const StreamKey& key = stream.key;
  const Timestamp start = stream.get_run_start(range_index);
  const auto is_in_use = [&](const MediaBinding* binding) { return binding->range.end > start; };
  std::vector<MediaBinding> result;
  for (const auto& [local, remote] :
       {std::pair(key.source, key.destination), std::pair(key.destination, key.source)}) {
    const auto originals = bindings.find_tapped_bindings(local.port);
    if (key.kind != StreamKind::kRtp || originals.empty()) continue;
    if (std::ranges::any_of(bindings.find_bindings(local), is_in_use) ||
        std::ranges::any_of(bindings.find_bindings(remote), is_in_use))
      break;
    for (const MediaBinding* original : originals) {
      if (is_in_use(original) && start >= original->call_start - kTimeTolerance &&
          !original->local.address.is_private() && state.streams.count_streams(original->local) == 0 &&
          !bindings.find_binding(get_translated_id(*original)) &&
          has_signaling_host(bindings, *original, local, remote))
        result.push_back(translate_binding(*original, local.address));
    }
  }
  return result;
}

std::optional<MediaBinding> update_translated_binding(const BindingTable& bindings,
                                                      const MediaBinding& original) {
  const MediaBinding* previous =
      original.is_tapped ? bindings.find_binding(get_translated_id(original)) : nullptr;
  if (!previous) return std::nullopt;
  return translate_binding(original, previous->local.address);
}

}  // namespace callcap
