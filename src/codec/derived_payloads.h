#pragma once

#include "codec/column.h"
#include "codec/derivations.h"

// Computes derived payloads. The columns of `payloads` are indexed by PayloadColumn, and locate each
// plaintext.
namespace callcap::codec {

size_t sum_ciphertext_sizes(const Derivations& derivations, TableView payloads);

// `content` has the stored plaintexts before `stored_size`, and ends with space for the ciphertexts. Fills
// the rest, and makes `payloads` locate the payloads as captured. Returns false if `derivations` is
// malformed.
bool derive_payloads(const Derivations& derivations, size_t stored_size, MutableByteView content,
                     TableView payloads);

}  // namespace callcap::codec
