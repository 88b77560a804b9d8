#pragma once

#include <set>

#include "base/range_set.h"
#include "base/status.h"
#include "proto/manifest.pb.h"

namespace callcap {

struct SelectedHop {
  int index = 0;         // In Manifest::media_path.
  bool is_sent = false;  // Selects the sender's observation instead of the receiver's.
  RangeSet times;        // At other times, the audio comes from other hops.
  size_t channel = 0;
  size_t layer =
      0;  // The layers of a channel are mixed. Within a layer, a later packet replaces an earlier one.
  // The encrypted hops before this one. It is used only while none of them can be decrypted.
  std::vector<int> original_indexes;
  // The hops of the same party, whose other nodes replace this one during its gaps.
  std::vector<int> copy_indexes;
};

struct AudioSelection {
  std::vector<SelectedHop> hops;
  size_t channel_count = 0;  // With 2, the caller is on the left.
  // The audio that the file lacks because no hop has it in a decodable form, such as "GSM".
  std::set<std::string> omitted_codecs;
};

// `hop_number` counts from 1, and selects one channel with what arrived on that hop. With 0, the result is
// each party's audio where a node first saw it at each time in a decodable form. Returns
// InvalidArgument if there is none.
StatusOr<AudioSelection> select_audio_hops(const pb::Manifest& manifest, uint32_t hop_number);

}  // namespace callcap
