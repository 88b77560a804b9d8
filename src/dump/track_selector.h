#pragma once

#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "fragment/fragment.h"
#include "proto/manifest.pb.h"

namespace callcap {

// Consecutive packets of a track that the manifest lists. The pointers refer to the fragments given to
// select_tracks.
struct SelectedTrack {
  const Fragment* fragment = nullptr;
  const Track* track = nullptr;
  std::span<const PacketRecord> packets;
};

using RecordsBySlice = std::map<int64_t, std::vector<const pb::Record*>>;

// Returns the fragment records that list a track. With `signaling_only`, omits the slices whose tracks are
// all media.
RecordsBySlice list_records_by_slice(const pb::Manifest& manifest, bool signaling_only);

// Picks exactly the tracks that a manifest lists, so that a dump does not depend on what else its blocks
// hold.
class TrackSelector {
 public:
  // `manifest` must outlive the selector.
  explicit TrackSelector(const pb::Manifest& manifest, bool signaling_only = false);

  // Sorted names of the nodes with listed tracks.
  const std::vector<std::string_view>& get_nodes() const { return nodes_; }

  // `fragments` is not empty and has one slice. The order of the result does not depend on their order.
  // Returns DataLoss if a listed track of this slice, or a whole earlier slice, is missing.
  StatusOr<std::vector<SelectedTrack>> select_tracks(std::span<const Fragment> fragments);

  // Returns DataLoss if a listed slice before `slice` has not been selected.
  Status check_complete_before(int64_t slice) const;

 private:
  std::vector<std::string_view> nodes_;
  RecordsBySlice pending_records_;
};

}  // namespace callcap
