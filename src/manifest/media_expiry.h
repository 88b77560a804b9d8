#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "fragment/fragment.h"
#include "proto/manifest.pb.h"

// What remains of a call whose payloads or media packets expire before its signaling.
namespace callcap {

// Replaces each location that is past its retention with its successor. `get_horizon` returns the latest time
// since which a duration has elapsed.
void skip_expired_blocks(pb::Manifest& manifest, const std::function<Timestamp(Duration)>& get_horizon);

// The content to which the fragments of some calls are limited. That of an incomplete block applies to its
// call's whole slice, unless its node did not know the call's rules.
class ReducedFragments {
 public:
  using Content = pb::BlockLocation::Content;

  ReducedFragments() = default;
  explicit ReducedFragments(const pb::Manifest& manifest) { add_call(manifest); }

  void add_call(const pb::Manifest& manifest);
  bool is_empty() const { return contents_.empty(); }
  Content get_content(const pb::Record& record) const;
  Content get_content(const Fragment& fragment) const;

 private:
  // The slice, node, leg and incarnation. Several blocks can hold the tracks of one key.
  using Key = std::tuple<int64_t, std::string, LegId, uint64_t>;

  static Key make_key(const pb::Record& record);
  Content find_content(const Key& key) const;

  std::map<Key, Content> contents_;
};

// Removes the media tracks of the fragments that have `content` or less.
void remove_media_tracks(pb::Manifest& manifest, pb::BlockLocation::Content content);

// Makes the tracks, packet count, gaps and revision describe the reduced slices, and what recording rules
// have left out. Findings and streams stay.
void report_expired_media(pb::Manifest& manifest);

}  // namespace callcap
