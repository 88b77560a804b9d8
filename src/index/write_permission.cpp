#include "index/write_permission.h"

#include <fmt/format.h>

#include "records/conversions.h"

namespace callcap {
namespace {

pb::Record make_substitute(pb::Record record, std::string_view writer) {
  if (!record.has_shed()) {
    if (!record.has_gap()) {
      *record.mutable_gap()->mutable_range() = to_proto(TimeRange{record.time(), record.time() + 1});
      record.mutable_gap()->set_reason(get_gap_reason_name(GapReason::kIndexRowsLost));
      record.mutable_gap()->set_message(
          fmt::format("the index refused a record that {} wrote about node {:?}", writer, record.node()));
    }
    record.mutable_gap()->set_affects_all_nodes(true);
  }
  record.set_node(writer.data(), writer.size());
  return record;
}

}  // namespace

bool may_write_record(const RecordHeader& record, std::string_view writer, bool is_store) {
  switch (record.fact) {
    case pb::Record::kSeal:
    case pb::Record::kEarlySeal:
    case pb::Record::kKeep:
    case pb::Record::kDeletion:
      return false;
    case pb::Record::kGap:
    case pb::Record::kEvent:
    case pb::Record::kShed:
      return true;
    default:
      return is_store || record.node == writer;
  }
}

std::string replace_foreign_records(std::string_view batch, std::string_view writer) {
  auto rows = parse_message<pb::RowBatch>(batch);
  for (pb::Row& row : *rows.mutable_rows()) {
    if (get_table(row.key()) != Table::kLegs) continue;
    const std::string values = std::exchange(*row.mutable_values(), {});
    for (const std::string_view value : split_values(values)) {
      const RecordHeader header = read_record_header(value);
      if (header.node == writer && may_write_record(header, writer, /*is_store=*/false)) {
        append_value(*row.mutable_values(), value);
      } else {
        append_record(*row.mutable_values(), make_substitute(parse_message<pb::Record>(value), writer));
      }
    }
  }
  return rows.SerializeAsString();
}

}  // namespace callcap
