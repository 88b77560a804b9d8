#include "api/related_calls.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "dump/printable_text.h"
#include "manifest/media_expiry.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/links.h"

namespace callcap {
namespace {

constexpr int kMaxRelatedCallCount = 64;

// From the end of the earlier call to the start of the later one, or 0 if they overlap.
Duration get_distance(const pb::Manifest& left, const pb::Manifest& right) {
  const bool is_left_earlier = left.start() < right.start();
  const Timestamp end = (is_left_earlier ? left : right).end();
  return end == 0 ? 0 : std::max<Duration>(std::max(left.start(), right.start()) - end, 0);
}

Status refuse_call_count(size_t count) {
  return absl::InvalidArgumentError(
      fmt::format("the call has {} related calls, and with_related allows {}", count, kMaxRelatedCallCount));
}

bool is_undecided_part(const pb::Manifest& call) {
  return std::ranges::count(call.related_calls(), kSameIdentifiersEvidence, &pb::LinkRecord::evidence) != 0;
}

// Returns the consecutive parts before and after `manifest`. `calls` have its Call-ID, and are oldest first.
std::vector<pb::Manifest> select_other_parts(std::vector<pb::Manifest> calls, const pb::Manifest& manifest) {
  std::erase_if(calls, [&](const pb::Manifest& call) { return call.id() == manifest.id(); });
  const auto next = std::ranges::lower_bound(calls, manifest.start(), {}, &pb::Manifest::start);
  return {std::find_if_not(std::reverse_iterator(next), calls.rend(), is_undecided_part).base(),
          std::find_if_not(next, calls.end(), is_undecided_part)};
}

// Returns the calls that `link` of `manifest` names.
Task<StatusOr<std::vector<pb::Manifest>>> find_linked_calls(IndexClient& index, const pb::LinkRecord& link,
                                                            const pb::Manifest& manifest) {
  StatusOr<std::vector<pb::Manifest>> calls = co_await index.find_calls(link.other_call_id());
  CO_RETURN_IF_ERROR(to_unavailable(calls.status()));
  const bool names_parts = link.evidence() == kSameIdentifiersEvidence;
  // A node can know a part only by its callee's tag.
  std::erase_if(*calls, [&](const pb::Manifest& call) {
    return !(names_parts && is_undecided_part(call)) &&
           std::ranges::none_of(call.legs(), [&](const pb::ManifestLeg& leg) {
             return from_proto(leg.id()) == from_proto(link.other());
           });
  });
  if (names_parts) co_return select_other_parts(*std::move(calls), manifest);
  const auto nearest =
      std::ranges::min_element(*calls, {}, std::bind_front(get_distance, std::cref(manifest)));
  // The call may be deleted, while another with its leg remains.
  std::vector<pb::Manifest> result;
  if (nearest != calls->end() && get_distance(manifest, *nearest) <= kMinute)
    result.push_back(std::move(*nearest));
  co_return result;
}

}  // namespace

Task<StatusOr<DeletionRemainder>> find_deletion_remainder(IndexClient& index, pb::Manifest manifest) {
  // After a BYE, only an accepted request that follows a loss of signaling starts another part.
  const auto may_hide_continuation = [&](const pb::ManifestGap& gap) {
    return gap.range().end() > manifest.end() &&
           (manifest.end_reason() != "bye" || gap.reason() != get_gap_reason_name(GapReason::kAmbiguous));
  };
  DeletionRemainder remainder{.may_have_later_part =
                                  std::ranges::any_of(manifest.gaps(), may_hide_continuation)};
  for (const pb::LinkRecord& link : manifest.related_calls()) {
    CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls,
                        co_await find_linked_calls(index, link, manifest));
    for (const pb::Manifest& call : calls) {
      if (call.id() != manifest.id() && std::ranges::count(remainder.call_ids, call.id()) == 0)
        remainder.call_ids.push_back(call.id());
    }
  }
  co_return remainder;
}

const pb::Manifest* RelatedCalls::find_unsealed_call() const {
  const auto call = std::ranges::find(manifests, pb::Manifest::NOT_YET_SEALED, &pb::Manifest::state);
  return call == manifests.end() ? nullptr : &*call;
}

StatusOr<RelatedCalls> look_up_related_calls(ApiBackend& backend, const pb::Manifest& manifest) {
  if (manifest.related_calls_size() > kMaxRelatedCallCount)
    return refuse_call_count(manifest.related_calls_size());
  RelatedCalls related;
  for (const pb::LinkRecord& link : manifest.related_calls()) {
    ASSIGN_OR_RETURN(std::vector<pb::Manifest> calls,
                     backend.run_on_loop([&] { return find_linked_calls(backend.index, link, manifest); }));
    if (calls.empty())
      related.omissions.push_back(fmt::format("{} (deleted, expired or not found)", link.other_call_id()));
    for (pb::Manifest& call : calls) {
      if (call.state() == pb::Manifest::NOT_CAPTURED) {
        related.omissions.push_back(fmt::format("{} (not captured)", link.other_call_id()));
      } else if (call.id() != manifest.id() &&
                 std::ranges::count(related.manifests, call.id(), &pb::Manifest::id) == 0) {
        skip_expired_blocks(call, std::bind_front(&ClusterClock::subtract_elapsed_time, &backend.node.clock));
        report_expired_media(call);
        related.manifests.push_back(std::move(call));
      }
    }
  }
  if (related.manifests.size() > kMaxRelatedCallCount) return refuse_call_count(related.manifests.size());
  return related;
}

void merge_related_calls(const RelatedCalls& related, pb::Manifest& manifest, DumpOptions& options) {
  ReducedFragments& reduced_fragments = options.reduced_fragments.emplace(manifest);
  std::string& label = options.label =
      "With related calls: this file is not the dump of one call. It lists the gaps of all.\n";
  for (const pb::Manifest& call : related.manifests) {
    label += fmt::format("Related call: {}\n", make_printable(call.id()));
    for (const pb::ManifestLeg& leg : call.legs())
      label += fmt::format("Related leg: {}\n", make_printable(leg.state().call_id()));
    reduced_fragments.add_call(call);
    manifest.mutable_fragments()->MergeFrom(call.fragments());
    manifest.mutable_gaps()->MergeFrom(call.gaps());
    manifest.mutable_media_path()->MergeFrom(call.media_path());
  }
  for (const std::string& omission : related.omissions)
    label += fmt::format("Omitted related call: {}\n", make_printable(omission));
}

HttpResponse report_unsealed_related_call(const pb::Manifest& unsealed) {
  const std::string message = fmt::format(
      "the related call {} is not yet sealed: wait for it, or request a provisional file", unsealed.id());
  HttpResponse response = make_json_response({{"state", "not_yet_sealed"}, {"message", message}}, 409);
  response.headers["Retry-After"] = "10";
  return response;
}

}  // namespace callcap
