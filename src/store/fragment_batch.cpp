#include "store/fragment_batch.h"

#include <fmt/format.h>

namespace callcap {
namespace {

// Packing this much takes about as long as waking a worker and the loop.
constexpr size_t kMinWorkerInputSize = size_t{1} << 20;

pb::CallKeys make_keys_message(uint64_t placement_key, const CallKeys& keys) {
  pb::CallKeys message;
  message.set_placement_key(placement_key);
  message.set_age_in_slices(keys.age / kSliceDuration);
  for (const SrtpKey& key : keys.keys) message.add_keys(&key, sizeof(key));
  return message;
}

}  // namespace

CallKeys from_proto(const pb::CallKeys& message) {
  static_assert(sizeof(SrtpKey) == 53, "SrtpKey is part of the RPC format");
  CallKeys result{.age = message.age_in_slices() * kSliceDuration};
  for (const std::string& bytes : message.keys()) {
    if (bytes.size() != sizeof(SrtpKey)) continue;
    if (const auto key = load_unaligned<SrtpKey>(as_bytes(bytes).data()); key.is_valid())
      result.keys.push_back(key);
  }
  return result;
}

StatusOr<std::vector<SerializedFragment>> take_fragments(std::vector<SharedBytes> attachments,
                                                         std::span<const uint32_t> piece_counts,
                                                         size_t fragment_count) {
  const size_t attachment_count = piece_counts.empty() ? attachments.size() : piece_counts.size();
  if (attachment_count != 2 * fragment_count)
    return absl::InvalidArgumentError(
        fmt::format("{} attachments for {} fragments", attachment_count, fragment_count));
  std::vector<SerializedFragment> fragments(fragment_count);
  auto piece = std::make_move_iterator(attachments.begin());
  for (size_t index = 0; index < fragment_count; ++index) {
    fragments[index].tracks = *piece++;
    for (uint32_t count = piece_counts.empty() ? 1 : piece_counts[2 * index + 1]; count > 0; --count)
      fragments[index].payloads.append_piece(*piece++);
  }
  return fragments;
}

StoragePolicy get_storage_policy(const pb::WriteFragmentsRequest& request, uint32_t index) {
  const auto entry = request.policies().find(index);
  if (entry == request.policies().end()) return {};
  return {entry->second.content(), entry->second.payload_retention()};
}

int FragmentBatch::add_fragment(Entry entry) {
  size_ += entry.estimate_sent_size();
  entries_.push_back(std::move(entry));
  return static_cast<int>(entries_.size() - 1);
}

WithAttachments<pb::WriteFragmentsRequest> FragmentBatch::encode_request(const DigestKey& key) const {
  WithAttachments<pb::WriteFragmentsRequest> request;
  for (const Entry& entry : entries_) {
    SerializedFragment fragment = entry.fragment;
    // A malformed fragment is sent as it is, and the encoder refuses it.
    if (entry.needs_packing())
      fragment = pack_fragment(fragment, entry.peer_track_keys, key).value_or(fragment);
    if (entry.policy != StoragePolicy()) {
      auto& policy = (*request.body.mutable_policies())[request.body.placement_keys_size()];
      policy.set_content(static_cast<pb::BlockLocation::Content>(entry.policy.content));
      policy.set_payload_retention(entry.policy.payload_retention);
    }
    request.body.add_placement_keys(entry.placement_key);
    if (!entry.srtp_keys.keys.empty())
      *request.body.add_srtp_keys() = make_keys_message(entry.placement_key, entry.srtp_keys);
    request.attachments.push_back(std::move(fragment.tracks));
    request.piece_counts.push_back(1);
    std::ranges::copy(fragment.payloads.get_pieces(), std::back_inserter(request.attachments));
    request.piece_counts.push_back(fragment.payloads.get_pieces().size());
  }
  return request;
}

Task<WithAttachments<pb::WriteFragmentsRequest>> FragmentBatch::build_request(EventLoop& loop) const {
  size_t input_size = 0;
  for (const Entry& entry : entries_) input_size += entry.needs_packing() ? entry.get_complete_size() : 0;
  if (input_size == 0) co_return encode_request({});
  const auto key = std::bit_cast<DigestKey>(std::array{loop.generate_random(), loop.generate_random()});
  WithAttachments<pb::WriteFragmentsRequest> request;
  if (input_size < kMinWorkerInputSize) {
    request = encode_request(key);
  } else {
    request = co_await run_in_worker(loop, WorkerPool::kCompute, [&] { return encode_request(key); });
  }
  request.body.set_batch_id(loop.generate_random() | 1);
  co_return request;
}

StatusOr<WithAttachments<pb::Empty>> FragmentBatch::read_fragments(
    const pb::ReadFragmentsRequest& request) const {
  WithAttachments<pb::Empty> response;
  for (const uint32_t index : request.indexes()) {
    if (index >= entries_.size() || response.attachments.size() == 2 * entries_.size()) {
      return absl::InvalidArgumentError(
          fmt::format("index {} is invalid in a batch of {} fragments", index, entries_.size()));
    }
    response.attachments.push_back(entries_[index].fragment.tracks);
    response.attachments.push_back(entries_[index].fragment.payloads.concatenate_pieces());
  }
  return response;
}

}  // namespace callcap
