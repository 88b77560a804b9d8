#pragma once

#include <string>
#include <vector>

namespace callcap {

// What the operator declares about the B2BUAs, beyond the built-in rules of docs/design/correlation.md.
struct LinkOptions {
  std::vector<std::string> parent_headers;    // Each holds the Call-ID of the parent leg.
  std::vector<std::string> call_id_suffixes;  // A child's Call-ID is the parent's with one of these.
  std::vector<std::string> link_headers;  // Each has one value in all legs of a call, and in no other call.
  std::vector<std::string> indexed_headers;  // They link nothing, and a search finds calls by their values.

  void serialize(auto& archive) { archive(parent_headers, call_id_suffixes, link_headers, indexed_headers); }
};

}  // namespace callcap
