#include "codec/packet_coder.h"

#include "codec/checksum_coder.h"

namespace callcap::codec {
namespace {

constexpr RecordColumn kUnpredictedColumns[] = {kTieRank, kIpChecksum, kUdpChecksum};

void copy_fields(TableView source, size_t source_row, TableView destination, size_t destination_row,
                 size_t row_count) {
  for (size_t field = 0; field < kFieldCount; ++field)
    std::copy_n(&source[field][source_row], row_count, &destination[field][destination_row]);
}

// The records of a track whose packets an earlier track observed, and those earlier observations.
class Repeats {
 public:
  Repeats(const IndexRuns& packets, size_t count, TableView latest_observations, TableView first_observations)
      : table_(3 * count),
        fields_(table_.get_view().get_rows(0, count)),
        references_{table_.get_view().get_rows(count, count), table_.get_view().get_rows(2 * count, count)} {
    size_t row = 0;
    for (const IndexRun& run : packets) {
      if (run.is_new) continue;
      copy_fields(latest_observations, run.first_index, references_[0], row, run.size);
      copy_fields(first_observations, run.first_index, references_[1], row, run.size);
      row += run.size;
    }
  }

  TableView get_fields() const { return fields_; }
  std::span<const TableView> get_references() const { return references_; }

 private:
  Table<kFieldCount> table_;
  TableView fields_;
  std::array<TableView, 2> references_;
};

// Calls `visit_run` with the first record and the size of each run, and the table and row that code it.
template <typename VisitRun>
void for_each_run(const IndexRuns& packets, TableView first_observations, TableView repeats,
                  VisitRun visit_run) {
  size_t record_row = 0;
  size_t repeat_row = 0;
  for (const IndexRun& run : packets) {
    if (run.is_new) {
      visit_run(record_row, run.size, first_observations, run.first_index);
    } else {
      visit_run(record_row, run.size, repeats, repeat_row);
      repeat_row += run.size;
    }
    record_row += run.size;
  }
}

void gather_runs(ColumnView source, const IndexRuns& runs, uint32_t* destination) {
  for (const IndexRun& run : runs) destination = std::copy_n(&source[run.first_index], run.size, destination);
}

}  // namespace

PacketCoder::PacketCoder(TableView payloads, size_t max_packet_count)
    : first_observations_(max_packet_count),
      latest_observations_(max_packet_count),
      packet_payloads_(max_packet_count),
      payloads_(payloads) {}

std::optional<TrackMatches> PacketCoder::read_matches(size_t record_count, BitReader& reader) const {
  TrackMatches matches{read_indexes(record_count, packet_count_, reader)};
  matches.payloads = read_indexes(count_new_indexes(matches.packets), payload_count_, reader);
  const bool repeats_own_packet = std::ranges::any_of(matches.packets, [&](const IndexRun& run) {
    return !run.is_new && size_t{run.first_index} + run.size > packet_count_;
  });
  if (reader.has_failed() || repeats_own_packet ||
      payload_count_ + count_new_indexes(matches.payloads) > payloads_.row_count) {
    return std::nullopt;
  }
  return matches;
}

void PacketCoder::gather_payload_column(const TrackMatches& matches, PayloadColumn column,
                                        MutableColumnView values) {
  const MutableColumnView packet_values = packet_payloads_.get_view()[column];
  gather_runs(payloads_[column], matches.payloads, packet_values.data() + packet_count_);
  gather_runs(packet_values, matches.packets, values.data());
}

void PacketCoder::add_to_history(const TrackMatches& matches, TableView records) {
  size_t row = 0;
  for (const IndexRun& run : matches.packets) {
    copy_fields(records, row, latest_observations_.get_view(), run.first_index, run.size);
    row += run.size;
  }
  packet_count_ += count_new_indexes(matches.packets);
  payload_count_ += count_new_indexes(matches.payloads);
}

void PacketCoder::write_packets(const Track& track, const TrackMatches& matches, BitWriter& writer) {
  write_indexes(matches.packets, writer);
  write_indexes(matches.payloads, writer);
  RecordTable record_table(track.packets.size());
  const TableView records = record_table.get_view();
  copy_records_to_table(track.packets, records);

  const TableView first_observations = first_observations_.get_view();
  const size_t new_count = count_new_indexes(matches.packets);
  Repeats repeats(matches.packets, records.row_count - new_count, latest_observations_.get_view(),
                  first_observations);
  for_each_run(matches.packets, first_observations, repeats.get_fields(),
               [&](size_t record_row, size_t size, TableView fields, size_t row) {
                 copy_fields(records, record_row, fields, row, size);
               });
  write_fields(first_observations.get_rows(packet_count_, new_count), {}, writer);
  write_fields(repeats.get_fields(), repeats.get_references(), writer);

  gather_payload_column(matches, kSumColumn, records[kPayloadSum]);
  encode_checksums(track, records);
  for (const RecordColumn column : kUnpredictedColumns) write_column(records[column], writer);
  add_to_history(matches, records);
}

bool PacketCoder::read_packets(Track& track, BitReader& reader) {
  const std::optional<TrackMatches> matches = read_matches(track.packets.size(), reader);
  if (!matches) return false;
  RecordTable record_table(track.packets.size());
  const TableView records = record_table.get_view();

  const TableView first_observations = first_observations_.get_view();
  const size_t new_count = count_new_indexes(matches->packets);
  Repeats repeats(matches->packets, records.row_count - new_count, latest_observations_.get_view(),
                  first_observations);
  read_fields(first_observations.get_rows(packet_count_, new_count), {}, reader);
  read_fields(repeats.get_fields(), repeats.get_references(), reader);
  for_each_run(matches->packets, first_observations, repeats.get_fields(),
               [&](size_t record_row, size_t size, TableView fields, size_t row) {
                 copy_fields(fields, row, records, record_row, size);
               });

  for (const RecordColumn column : kUnpredictedColumns) read_column(records[column], reader);
  gather_payload_column(*matches, kOffsetColumn, records[kPayloadOffset]);
  gather_payload_column(*matches, kSizeColumn, records[kPayloadSize]);
  gather_payload_column(*matches, kSumColumn, records[kPayloadSum]);
  decode_checksums(track, records);
  copy_table_to_records(records, track.packets);
  add_to_history(*matches, records);
  return !reader.has_failed();
}

}  // namespace callcap::codec
