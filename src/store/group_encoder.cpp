#include "store/group_encoder.h"

#include <spdlog/spdlog.h>

#include "runtime/synchronization.h"
#include "store/fragment_batch.h"

namespace callcap {
namespace {

// A sender that has failed delays the slice's other fragments by this long.
constexpr Duration kMaxReadWait = kSecond;
// Longer, so that a busy sender is not suspected.
constexpr Duration kReadTimeout = 5 * kSecond;

FragmentOutcome get_outcome(const Status& status) {
  if (status.ok()) return FragmentOutcome::kEncoded;
  if (absl::IsFailedPrecondition(status)) return FragmentOutcome::kUnrestored;
  spdlog::error("refusing a fragment: {}", get_message(status));
  return FragmentOutcome::kMalformed;
}

// Unless `is_final`, a group with an unrestored fragment keeps its fragments and gets no block. Restoring
// copies the packets, which are then still in the cache for the encoder.
void encode_group(FragmentGroup& group, const TierEncoder& encoder, SrtpKeyCache& srtp_keys, bool is_final) {
  std::vector<SerializedFragment> contents;
  contents.reserve(group.fragments.size());
  for (const ReceivedFragment& fragment : group.fragments) contents.push_back(fragment.content);
  std::vector<Fragment> fragments;
  group.outcomes.clear();
  for (StatusOr<Fragment>& fragment : restore_fragments(contents)) {
    group.outcomes.push_back(get_outcome(fragment.status()));
    if (fragment.ok()) fragments.push_back(*std::move(fragment));
  }
  if (!is_final && std::ranges::count(group.outcomes, FragmentOutcome::kUnrestored) != 0) return;
  group.blocks =
      encoder.encode_blocks(fragments, srtp_keys.collect_keys(group.placement_key, fragments), group.policy);
  group.fragments.clear();
}

Task<> encode_remaining_groups(NodeContext& context, SrtpKeyCache& srtp_keys, std::span<FragmentGroup> groups,
                               bool is_final) {
  const TierEncoder encoder(context);
  co_await run_in_worker(context.loop, WorkerPool::kCompute, [&] {
    for (FragmentGroup& group : groups) {
      if (!group.fragments.empty()) encode_group(group, encoder, srtp_keys, is_final);
    }
  });
}

// Replaces `fragments`, which are of one batch, with their complete forms. Returns false if that fails.
Task<bool> read_complete_fragments(NodeContext& context, std::span<ReceivedFragment* const> fragments) {
  WithAttachments<pb::ReadFragmentsRequest> request{.attachments = {SharedBytes()}};
  request.body.set_batch_id(fragments[0]->batch_id);
  for (const ReceivedFragment* fragment : fragments) request.body.add_indexes(fragment->index);
  const auto response = start_task(
      context.loop, context.peers.call_rpc(fragments[0]->sender, kReadFragments, request, kReadTimeout));
  if (!co_await response.wait_until_ready(kMaxReadWait) || !response.get_value().ok()) co_return false;
  auto contents = take_fragments(std::move(response.get_value()->attachments), {}, fragments.size());
  if (!contents.ok()) co_return false;
  for (size_t index = 0; index < fragments.size(); ++index)
    fragments[index]->content = std::move((*contents)[index]);
  co_return true;
}

}  // namespace

Task<size_t> encode_groups(NodeContext& context, SrtpKeyCache& srtp_keys, std::span<FragmentGroup> groups) {
  co_await encode_remaining_groups(context, srtp_keys, groups, /*is_final=*/false);
  std::map<std::pair<std::string_view, uint64_t>, std::vector<ReceivedFragment*>> unrestored_by_batch;
  size_t unrestored_count = 0;
  for (FragmentGroup& group : groups) {
    for (size_t index = 0; index < group.fragments.size(); ++index) {
      if (group.outcomes[index] != FragmentOutcome::kUnrestored) continue;
      ReceivedFragment& fragment = group.fragments[index];
      unrestored_by_batch[{fragment.sender, fragment.batch_id}].push_back(&fragment);
      ++unrestored_count;
    }
  }
  if (unrestored_count == 0) co_return 0;
  std::vector<Task<bool>> reads;
  reads.reserve(unrestored_by_batch.size());
  for (const auto& [batch, fragments] : unrestored_by_batch)
    reads.push_back(read_complete_fragments(context, fragments));
  co_await wait_for_all(context.loop, std::move(reads));
  co_await encode_remaining_groups(context, srtp_keys, groups, /*is_final=*/true);
  co_return unrestored_count;
}

}  // namespace callcap
