#pragma once

#include "correlate/engine_state.h"

// A server behind one-to-one NAT announces its public address, and its packets have its private one. Without
// a topology to relate the two, a translated binding repeats one from the SDP with the address of the
// packets.
namespace callcap {

// Returns the translations that explain a range of RTP for whose addresses no binding exists.
std::vector<MediaBinding> derive_translated_bindings(const EngineState& state, const Stream& stream,
                                                     size_t range_index);

// Returns the translation of `original` with its new values, if `bindings` has one.
std::optional<MediaBinding> update_translated_binding(const BindingTable& bindings,
                                                      const MediaBinding& original);

}  // namespace callcap
