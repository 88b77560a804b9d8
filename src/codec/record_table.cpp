#include "codec/record_table.h"

namespace callcap::codec {
namespace {

// The compiler vectorizes strided accesses only if all have one size.
struct [[gnu::may_alias]] RecordWords {
  uint32_t time_offset;
  uint32_t payload_offset;
  uint32_t payload_size;
  uint32_t tie_rank_and_ip_id;
  uint32_t ip_and_udp_checksums;
  uint32_t rtp_flags_and_sequence_number;
  uint32_t rtp_timestamp;
};
static_assert(std::bit_cast<PacketRecord>(RecordWords{1, 2, 3, 4 | 5 << 16, 6 | 7 << 16, 8, 9}) ==
              PacketRecord{.time_offset = 1,
                           .payload_offset = 2,
                           .payload_size = 3,
                           .tie_rank = 4,
                           .ip_id = 5,
                           .ip_checksum = 6,
                           .udp_checksum = 7,
                           .rtp_prefix = {8, 0, 0, 0, 9}});

CALLCAP_MULTIVERSIONED void unpack_words(const RecordWords* records, TableView table) {
#pragma clang loop vectorize(assume_safety)
  for (size_t row = 0; row < table.row_count; ++row) {
    const RecordWords words = records[row];
    table[kTime][row] = words.time_offset;
    table[kPayloadOffset][row] = words.payload_offset;
    table[kPayloadSize][row] = words.payload_size;
    table[kTieRank][row] = words.tie_rank_and_ip_id & 0xffff;
    table[kIpId][row] = words.tie_rank_and_ip_id >> 16;
    table[kIpChecksum][row] = words.ip_and_udp_checksums & 0xffff;
    table[kUdpChecksum][row] = words.ip_and_udp_checksums >> 16;
    table[kRtpFlags][row] = words.rtp_flags_and_sequence_number & 0xffff;
    table[kRtpSequenceNumber][row] = __builtin_bswap32(words.rtp_flags_and_sequence_number) & 0xffff;
    table[kRtpTimestamp][row] = __builtin_bswap32(words.rtp_timestamp);
  }
}

CALLCAP_MULTIVERSIONED void pack_words(TableView table, RecordWords* __restrict records) {
  for (size_t row = 0; row < table.row_count; ++row) {
    records[row] = {table[kTime][row],
                    table[kPayloadOffset][row],
                    table[kPayloadSize][row],
                    table[kTieRank][row] | table[kIpId][row] << 16,
                    table[kIpChecksum][row] | table[kUdpChecksum][row] << 16,
                    table[kRtpFlags][row] | __builtin_bswap32(table[kRtpSequenceNumber][row]),
                    __builtin_bswap32(table[kRtpTimestamp][row])};
  }
}

}  // namespace

void copy_records_to_table(std::span<const PacketRecord> records, TableView table) {
  unpack_words(reinterpret_cast<const RecordWords*>(records.data()), table);
}

void copy_table_to_records(TableView table, std::span<PacketRecord> records) {
  pack_words(table, reinterpret_cast<RecordWords*>(records.data()));
}

}  // namespace callcap::codec
