#pragma once

#include "manifest/call.h"
#include "proto/manifest.pb.h"

namespace callcap {

// Sets `is_kept` and `keep_state`.
void set_keep_state(const Call& call, pb::Manifest& manifest);

// Returns the fragment records of `call` with packets that no kept fragment has.
std::set<const pb::Record*> find_unkept_fragments(const Call& call);

// For a call within its retention: if it was released, removes the kept copies of the fragments that it still
// has, because only the originals lose their payloads in time.
void remove_released_copies(Call& call);

// For a kept call past its retention: replaces each unkept fragment, whose block may have expired, with a
// gap, and adds a gap for each expired hop of a late leg. `arena` owns the new records and must outlive
// `call`.
void expire_unkept_fragments(Call& call, google::protobuf::Arena& arena);
// Replaces each unkept fragment that had expired in a restored backup with a gap.
void expire_restored_fragments(Call& call, google::protobuf::Arena& arena);

}  // namespace callcap
