#pragma once

#include "codec/field_coder.h"
#include "fragment/fragment.h"

namespace callcap::codec {

// The columns that follow those of Field in a table of PacketRecords.
enum RecordColumn : uint8_t {
  kTieRank = kFieldCount,
  kIpChecksum,
  kUdpChecksum,
  kPayloadOffset,
  kPayloadSize,
  kPayloadSum,  // The one's complement sum, which is not part of a PacketRecord.
  kRecordColumnCount,
};
using RecordTable = Table<kRecordColumnCount>;

// `table` has one row per record.
void copy_records_to_table(std::span<const PacketRecord> records, TableView table);
void copy_table_to_records(TableView table, std::span<PacketRecord> records);

}  // namespace callcap::codec
