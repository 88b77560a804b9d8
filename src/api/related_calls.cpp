#include "api/related_calls.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "dump/printable_text.h"
#include "manifest/media_expiry.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr int kMaxRelatedCallCount = 64;

// From the end of the earlier call to the start of the later one, or 0 if they overlap.
Duration get_distance(const pb::Manifest& left, const pb::Manifest& right) {
  const bool is_left_earlier = left.start() < right.start();
  const Timestamp end = (is_left_earlier ? left : right).end();
  return end == 0 ? 0 : std::max<Duration>(std::max(left.start(), right.start()) - end, 0);
}

// Of several calls that reuse the leg of `link`, returns the nearest to `manifest`.
pb::Manifest* select_call(std::vector<pb::Manifest>& calls, const pb::LinkRecord& link,
                          const pb::Manifest& manifest) {
  std::erase_if(calls, [&](const pb::Manifest& call) {
    return std::ranges::none_of(call.legs(), [&](const pb::ManifestLeg& leg) {
      return from_proto(leg.id()) == from_proto(link.other());
    });
  });
  const auto nearest =
      std::ranges::min_element(calls, {}, std::bind_front(get_distance, std::cref(manifest)));
  // The call may be deleted, while another with its leg remains.
  return nearest != calls.end() && get_distance(manifest, *nearest) <= kMinute ? &*nearest : nullptr;
}

}  // namespace

const pb::Manifest* RelatedCalls::find_unsealed_call() const {
  const auto call = std::ranges::find(manifests, pb::Manifest::NOT_YET_SEALED, &pb::Manifest::state);
  return call == manifests.end() ? nullptr : &*call;
}

StatusOr<RelatedCalls> look_up_related_calls(ApiBackend& backend, const pb::Manifest& manifest) {
  if (manifest.related_calls_size() > kMaxRelatedCallCount) {
    return absl::InvalidArgumentError(fmt::format("the call has {} related calls, and with_related allows {}",
                                                  manifest.related_calls_size(), kMaxRelatedCallCount));
  }
  RelatedCalls related;
  for (const pb::LinkRecord& link : manifest.related_calls()) {
    auto calls = backend.run_on_loop([&] { return backend.index.find_calls(link.other_call_id()); });
    RETURN_IF_ERROR(to_unavailable(calls.status()));
    pb::Manifest* call = select_call(*calls, link, manifest);
    if (!call || call->state() == pb::Manifest::NOT_CAPTURED) {
      related.omissions.push_back(fmt::format("{} ({})", link.other_call_id(),
                                              call ? "not captured" : "deleted, expired or not found"));
    } else if (call->id() != manifest.id() &&
               std::ranges::count(related.manifests, call->id(), &pb::Manifest::id) == 0) {
      skip_expired_blocks(*call, std::bind_front(&ClusterClock::subtract_elapsed_time, &backend.node.clock));
      report_expired_media(*call);
      related.manifests.push_back(std::move(*call));
    }
  }
  return related;
}

std::string merge_related_calls(const RelatedCalls& related, pb::Manifest& manifest) {
  std::string label =
      "With related calls: this file is not the dump of one call. It lists the gaps of all.\n";
  for (const pb::Manifest& call : related.manifests) {
    label += fmt::format("Related call: {}\n", make_printable(call.id()));
    for (const pb::ManifestLeg& leg : call.legs())
      label += fmt::format("Related leg: {}\n", make_printable(leg.state().call_id()));
    manifest.mutable_fragments()->MergeFrom(call.fragments());
    manifest.mutable_gaps()->MergeFrom(call.gaps());
    manifest.mutable_media_path()->MergeFrom(call.media_path());
  }
  for (const std::string& omission : related.omissions)
    label += fmt::format("Omitted related call: {}\n", make_printable(omission));
  return label;
}

HttpResponse report_unsealed_related_call(const pb::Manifest& unsealed) {
  const std::string message = fmt::format(
      "the related call {} is not yet sealed: wait for it, or request a provisional file", unsealed.id());
  HttpResponse response = make_json_response({{"state", "not_yet_sealed"}, {"message", message}}, 409);
  response.headers["Retry-After"] = "10";
  return response;
}

}  // namespace callcap
