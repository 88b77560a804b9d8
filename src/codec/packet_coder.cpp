#include "codec/packet_coder.h"

#include "codec/checksum_model.h"

namespace callcap::codec {
namespace {

template <typename Record>
FieldColumns gather_fields(const std::vector<Record*>& records) {
  FieldColumns fields;
  for (Column& column : fields) column.resize(records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    const PacketRecord& record = *records[index];
    fields[kRtpFlags][index] = load_unaligned<uint16_t>(&record.rtp_prefix[0]);
    fields[kRtpSequenceNumber][index] = load_be16(&record.rtp_prefix[2]);
    fields[kRtpTimestamp][index] = load_be32(&record.rtp_prefix[4]);
    fields[kTime][index] = record.time_offset;
    fields[kIpId][index] = record.ip_id;
  }
  return fields;
}

void scatter_fields(const FieldColumns& fields, std::span<PacketRecord* const> records) {
  std::array<const uint32_t*, kFieldCount> columns;
  std::ranges::transform(fields, columns.begin(), std::ranges::data);
  for (size_t index = 0; index < records.size(); ++index) {
    PacketRecord& record = *records[index];
    store_unaligned(&record.rtp_prefix[0], static_cast<uint16_t>(columns[kRtpFlags][index]));
    store_be16(&record.rtp_prefix[2], static_cast<uint16_t>(columns[kRtpSequenceNumber][index]));
    store_be32(&record.rtp_prefix[4], columns[kRtpTimestamp][index]);
    record.time_offset = columns[kTime][index];
    record.ip_id = static_cast<uint16_t>(columns[kIpId][index]);
  }
}

// Codes indexes into a list that grows as they are coded. Zero stands for a new element, and any other code
// for the distance from the previous index that was not new. `count` is the size of the list.
void write_indexes(Column indexes, uint32_t& count, BitWriter& writer) {
  uint32_t previous = 0;
  uint32_t next_new = count;
  for (uint32_t& index : indexes) {
    if (index == next_new) {
      ++next_new;
      index = 0;
    } else {
      index = 1 + encode_zigzag(index - std::exchange(previous, index));
    }
  }
  count = next_new;
  write_column(indexes, writer);
}

Column read_indexes(size_t size, uint32_t& count, BitReader& reader) {
  Column indexes = read_column(size, reader);
  uint32_t previous = 0;
  for (uint32_t& index : indexes) {
    index = index == 0 ? count++ : previous += decode_zigzag(index - 1);
    if (index >= count) reader.set_failed();
  }
  return indexes;
}

}  // namespace

PacketCoder::PacketCoder(std::vector<PayloadEntry> payloads) : payloads_(std::move(payloads)) {
  history_.reserve(payloads_.size());
}

void PacketCoder::write_matches(std::span<const PacketMatch> matches, BitWriter& writer) {
  auto packet_count = static_cast<uint32_t>(history_.size());
  Column packet_indexes(matches.size());
  Column payload_indexes;
  payload_indexes.reserve(matches.size());
  for (size_t index = 0; index < matches.size(); ++index) {
    packet_indexes[index] = matches[index].packet_index;
    if (matches[index].packet_index >= packet_count) payload_indexes.push_back(matches[index].payload_index);
  }
  write_indexes(std::move(packet_indexes), packet_count, writer);
  write_indexes(std::move(payload_indexes), used_payload_count_, writer);
}

std::optional<std::vector<PacketMatch>> PacketCoder::read_matches(size_t size, BitReader& reader) {
  auto packet_count = static_cast<uint32_t>(history_.size());
  const Column packet_indexes = read_indexes(size, packet_count, reader);
  const Column payload_indexes = read_indexes(packet_count - history_.size(), used_payload_count_, reader);
  if (reader.has_failed() || used_payload_count_ > payloads_.size()) return std::nullopt;
  std::vector<PacketMatch> matches(size);
  std::ranges::transform(packet_indexes, matches.begin(), [&](uint32_t index) {
    return PacketMatch{index, index < history_.size() ? history_[index].payload_index
                                                      : payload_indexes[index - history_.size()]};
  });
  return matches;
}

template <typename Record>
PacketCoder::Partition<Record> PacketCoder::add_to_history(std::span<Record> records,
                                                           std::span<const PacketMatch> matches) {
  const size_t earlier_count = history_.size();
  const size_t repeat_count = std::ranges::count_if(
      matches, [&](const PacketMatch& match) { return match.packet_index < earlier_count; });
  Partition<Record> partition{std::vector<Record*>(records.size() - repeat_count),
                              std::vector<Record*>(repeat_count)};
  history_.resize(earlier_count + partition.originals.size());
  std::vector<const PacketRecord*> latest_records(repeat_count);
  std::vector<const PacketRecord*> first_records(repeat_count);
  for (size_t index = 0, repeat_index = 0; index < records.size(); ++index) {
    const PacketMatch match = matches[index];
    PacketHistory& history = history_[match.packet_index];
    if (match.packet_index >= earlier_count) {
      partition.originals[match.packet_index - earlier_count] = &records[index];
      history = {.first = &records[index], .payload_index = match.payload_index};
    } else {
      latest_records[repeat_index] = history.latest;
      first_records[repeat_index] = history.first;
      partition.repeats[repeat_index++] = &records[index];
    }
  }
  // A track can repeat a packet twice, and the decoder needs both references before it has either record.
  for (size_t index = 0; index < records.size(); ++index)
    history_[matches[index].packet_index].latest = &records[index];
  partition.references = {gather_fields(latest_records), gather_fields(first_records)};
  return partition;
}

void PacketCoder::write_packets(const Track& track, std::span<const PacketMatch> matches, BitWriter& writer) {
  write_matches(matches, writer);
  const auto partition = add_to_history(std::span(track.packets), matches);
  write_fields(gather_fields(partition.originals), {}, writer);
  write_fields(gather_fields(partition.repeats), partition.references, writer);

  const ChecksumModel checksums(track);
  Column tie_ranks(matches.size());
  Column ip_codes(matches.size());
  Column udp_codes(matches.size());
  for (size_t index = 0; index < matches.size(); ++index) {
    const PacketRecord& record = track.packets[index];
    tie_ranks[index] = record.tie_rank;
    ip_codes[index] = checksums.encode_ip_checksum(record);
    udp_codes[index] =
        checksums.encode_udp_checksum(record, payloads_[matches[index].payload_index].word_sum);
  }
  write_column(tie_ranks, writer);
  write_column(ip_codes, writer);
  write_column(udp_codes, writer);
}

bool PacketCoder::read_packets(Track& track, BitReader& reader) {
  const size_t size = track.packets.size();
  const std::optional<std::vector<PacketMatch>> matches = read_matches(size, reader);
  if (!matches) return false;
  const auto partition = add_to_history(std::span(track.packets), *matches);
  scatter_fields(read_fields(partition.originals.size(), {}, reader), partition.originals);
  scatter_fields(read_fields(partition.repeats.size(), partition.references, reader), partition.repeats);

  const ChecksumModel checksums(track);
  const Column tie_ranks = read_column(size, reader);
  const Column ip_codes = read_column(size, reader);
  const Column udp_codes = read_column(size, reader);
  for (size_t index = 0; index < size; ++index) {
    PacketRecord& record = track.packets[index];
    const PayloadEntry& payload = payloads_[(*matches)[index].payload_index];
    record.payload_offset = payload.offset;
    record.payload_size = payload.size;
    record.tie_rank = static_cast<uint16_t>(tie_ranks[index]);
    record.ip_checksum = checksums.decode_ip_checksum(record, ip_codes[index]);
    record.udp_checksum = checksums.decode_udp_checksum(record, payload.word_sum, udp_codes[index]);
  }
  return !reader.has_failed();
}

}  // namespace callcap::codec
