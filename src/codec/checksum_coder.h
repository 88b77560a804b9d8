#pragma once

#include "codec/record_table.h"

namespace callcap::codec {

// Replaces the checksums in `records`, the RecordTable of `track`, with codes that are constant as long as
// the checksums are all valid, all zero or all offloaded. Every checksum has a code.
void encode_checksums(const Track& track, TableView records);
void decode_checksums(const Track& track, TableView records);

}  // namespace callcap::codec
