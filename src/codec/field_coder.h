#pragma once

#include "codec/column_coder.h"

namespace callcap::codec {

// The fields of an observation that are predicted from other observations, in coding order.
enum Field : uint8_t { kRtpFlags, kRtpSequenceNumber, kRtpTimestamp, kTime, kIpId, kFieldCount };

// Writes each column of `fields` as its difference from the best predictor. `references` is empty, or holds
// two earlier observations of the same packets. The columns of all these tables are indexed by Field.
void write_fields(TableView fields, std::span<const TableView> references, BitWriter& writer);
void read_fields(TableView fields, std::span<const TableView> references, BitReader& reader);

}  // namespace callcap::codec
