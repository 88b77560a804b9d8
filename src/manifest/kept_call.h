#pragma once

#include "manifest/call.h"

namespace callcap {

// For a kept call past its retention: replaces each fragment that arrived after the call was kept, and whose
// block therefore expires, with a gap. `arena` owns the new records and must outlive `call`.
void expire_unkept_fragments(Call& call, google::protobuf::Arena& arena);

}  // namespace callcap
