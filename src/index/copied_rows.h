#pragma once

#include "index/call_record.h"
#include "index/row.h"

// The rows of finished legs that a replica lacks entirely are copied as chunks, in the order of their keys.
// They bypass the journal and the write buffer, and are not compressed again.
namespace callcap {

// A leg row with everything that storing it derives from its records.
struct CopiedRow {
  struct Chunk {
    pb::RowDigest digest;
    std::string content;
    Timestamp last_time = 0;
  };

  std::string key;
  std::vector<Chunk> chunks;
  std::vector<Mutation> search_mutations;
  CallRecordVersions call_records;
};

// Returns the rows of `chunks`, which are in the order of their keys. Omits a row if the content of one of
// its chunks is absent, malformed or does not match its digest.
std::vector<CopiedRow> prepare_copied_rows(std::span<const pb::RowDigest* const> chunks);

}  // namespace callcap
