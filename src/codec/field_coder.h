#pragma once

#include <array>

#include "codec/column_coder.h"

namespace callcap::codec {

// The fields of an observation that are predicted from other observations, in coding order.
enum Field : uint8_t { kRtpFlags, kRtpSequenceNumber, kRtpTimestamp, kTime, kIpId, kFieldCount };

// The fields of a sequence of observations.
using FieldColumns = std::array<Column, kFieldCount>;

// Writes each column as its difference from the best predictor. `references` is empty, or holds two earlier
// observations of the same packets, with columns of the same size.
void write_fields(const FieldColumns& fields, std::span<const FieldColumns> references, BitWriter& writer);
FieldColumns read_fields(size_t size, std::span<const FieldColumns> references, BitReader& reader);

}  // namespace callcap::codec
