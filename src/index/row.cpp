#include "index/row.h"

#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "fragment/byte_stream.h"
#include "index/varint_word.h"
#include "manifest/call.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using WireFormat = google::protobuf::internal::WireFormatLite;
using OutputStream = google::protobuf::io::CodedOutputStream;

void sort_values(std::vector<std::string_view>& values) {
  // Most inputs are a canonical row followed by a few new values, or by another copy of the row.
  const auto sorted_end = std::ranges::is_sorted_until(values);
  if (!std::is_sorted(sorted_end, values.end())) std::sort(sorted_end, values.end());
  std::ranges::inplace_merge(values, sorted_end);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

std::string merge_records(std::vector<std::string_view> values) {
  RangeSet deleted;
  std::set<uint64_t> deleted_hashes;
  std::vector<pb::Record> partial_tombstones;  // They apply to only some nodes.
  for (const std::string_view value : values) {
    if (read_record_header(value).fact != pb::Record::kDeletion) continue;
    const auto record = parse_message<pb::Record>(value);
    deleted_hashes.insert(record.deletion().record_hashes().begin(), record.deletion().record_hashes().end());
    if (applies_to_all_nodes(record.deletion())) {
      deleted.add_range({record.time(), record.deletion().end()});
    } else {
      partial_tombstones.push_back(record);
    }
  }
  if (!deleted.is_empty() || !deleted_hashes.empty() || !partial_tombstones.empty()) {
    std::erase_if(values, [&](std::string_view value) {
      const auto record = parse_message<pb::Record>(value);
      const Timestamp time = get_scope_time(record);
      const auto erases_record = [&](const pb::Record& tombstone) {
        return TimeRange{tombstone.time(), tombstone.deletion().end()}.contains(time) &&
               applies_to_node(tombstone.deletion(), record.node());
      };
      return !record.has_deletion() &&
             (deleted.contains_range({time, time + 1}) || deleted_hashes.contains(hash_text(value)) ||
              std::ranges::any_of(partial_tombstones, erases_record));
    });
  }
  sort_values(values);
  return join_values(values);
}

std::string merge_catalog_values(const std::vector<std::string_view>& values) {
  return join_values({*std::ranges::max_element(values, {}, [](std::string_view bytes) {
    const auto value = parse_message<pb::CatalogValue>(bytes);
    return std::tuple(value.version(), value.value(), -value.expires_at());
  })});
}

std::string merge_coverage_values(const std::vector<std::string_view>& values) {
  std::vector<pb::Coverage> entries;
  for (const std::string_view value : values) entries.push_back(parse_message<pb::Coverage>(value));
  std::vector<std::string> serialized;
  for (const pb::Coverage& entry : merge_coverage(entries)) serialized.push_back(entry.SerializeAsString());
  std::vector<std::string_view> merged(serialized.begin(), serialized.end());
  sort_values(merged);
  return join_values(merged);
}

// Calls `visit` with the number and content of each length-delimited field. Returns false if `message` is
// malformed or `visit` returns false.
template <typename Visitor>
bool visit_fields(std::string_view message, Visitor visit) {
  google::protobuf::io::CodedInputStream input(as_bytes(message).data(), static_cast<int>(message.size()));
  while (const uint32_t tag = input.ReadTag()) {
    if (WireFormat::GetTagWireType(tag) != WireFormat::WIRETYPE_LENGTH_DELIMITED) {
      if (!WireFormat::SkipField(&input, tag)) return false;
      continue;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size) ||
        !visit(WireFormat::GetTagFieldNumber(tag), message.substr(input.CurrentPosition() - size, size))) {
      return false;
    }
  }
  return input.ConsumedEntireMessage();
}

bool is_fact_number(uint64_t field) {
  return field >= pb::Record::kLegState && field <= pb::Record::kEarlySeal;
}

// Returns false unless `value` starts with a short node name, a time of 8 bytes and a fact with a tag of one
// byte.
bool read_usual_header(std::string_view value, RecordHeader& header) {
  constexpr uint8_t kNodeTag = pb::Record::kNodeFieldNumber * 8 + WireFormat::WIRETYPE_LENGTH_DELIMITED;
  constexpr uint8_t kTimeTag = pb::Record::kTimeFieldNumber * 8;
  const ByteView bytes = as_bytes(value);
  if (bytes.size() < 2 || bytes[0] != kNodeTag || bytes[1] >= 0x80 || bytes.size() < bytes[1] + 12u)
    return false;
  const uint8_t* time_field = &bytes[2 + bytes[1]];
  const auto time = load_unaligned<uint64_t>(time_field + 1);
  const uint8_t fact_tag = time_field[9];
  if (time_field[0] != kTimeTag || (time & kVarintContinuationBits) != kVarintContinuationBits >> 8 ||
      fact_tag >= 0x80 || !is_fact_number(fact_tag / 8))
    return false;
  header = {value.substr(2, bytes[1]), static_cast<Timestamp>(join_varint_groups(time)),
            static_cast<pb::Record::FactCase>(fact_tag / 8)};
  return true;
}

}  // namespace

std::string encode_key_integer(uint64_t value) {
  value = __builtin_bswap64(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

uint64_t decode_key_integer(std::string_view key, size_t offset) {
  CALLCAP_CHECK(key.size() >= offset + sizeof(uint64_t));
  return __builtin_bswap64(load_unaligned<uint64_t>(as_bytes(key).data() + offset));
}

KeyRange make_prefix_range(std::string prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  end.back() = static_cast<char>(end.back() + 1);
  return {std::move(prefix), std::move(end)};
}

std::string make_call_id_prefix(uint64_t call_id_hash) {
  return make_table_prefix(Table::kLegs) + encode_key_integer(call_id_hash);
}

std::string make_leg_key(const LegId& leg) {
  return make_call_id_prefix(leg.call_id_hash) + encode_key_integer(leg.tag_hash);
}

LegId parse_leg_key(std::string_view key) { return {decode_key_integer(key, 1), decode_key_integer(key, 9)}; }

std::string make_catalog_key(std::string_view name) {
  return make_table_prefix(Table::kCatalog).append(name);
}

std::string make_coverage_key(int64_t day, std::string_view node) {
  return (make_table_prefix(Table::kCoverage) + encode_key_integer(day)).append(node);
}

std::vector<std::string> list_recent_coverage_keys(std::string_view node, Timestamp now) {
  std::vector<std::string> keys;
  for (int64_t day = (now - 2 * kInactivityTimeout) / kDay; day <= now / kDay; ++day)
    keys.push_back(make_coverage_key(day, node));
  return keys;
}

bool is_valid_row_key(std::string_view key) {
  if (key.empty()) return false;
  const Table table = get_table(key);
  return table == Table::kCatalog || table == Table::kCoverage ||
         (table == Table::kLegs && key.size() == kLegKeySize);
}

ShardMask get_row_shards(std::string_view key) {
  if (get_table(key) == Table::kCoverage) return kAllShards;
  return get_shard_bit(
      get_shard(get_table(key) == Table::kLegs ? decode_key_integer(key, 1) : hash_text(key)));
}

std::vector<size_t> list_shards(ShardMask shards) {
  std::vector<size_t> list;
  for (; shards != 0; shards &= shards - 1) list.push_back(std::countr_zero(shards));
  return list;
}

void keep_first_bound(std::string& bound, const std::string& other) {
  if (!other.empty() && (bound.empty() || other < bound)) bound = other;
}

void append_varint(std::string& output, uint64_t value) {
  std::array<uint8_t, 10> bytes{};
  output.append(as_text({bytes.data(), OutputStream::WriteVarint64ToArray(value, bytes.data())}));
}

void append_value(std::string& values, std::string_view value) {
  append_varint(values, value.size());
  values.append(value);
}

void append_record(std::string& values, pb::Record record) {
  record.clear_leg();
  const size_t size = record.ByteSizeLong();
  append_varint(values, size);
  values.resize(values.size() + size);
  record.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&values[values.size() - size]));
}

std::optional<std::string_view> take_value(std::string_view& values) {
  // Nearly all sizes have one or two bytes.
  if (const ByteView bytes = as_bytes(values); bytes.size() >= 2 && (bytes[0] & bytes[1] & 0x80) == 0) {
    const size_t prefix_size = 1 + bytes[0] / 0x80;
    const size_t size = bytes[0] % 0x80 + bytes[0] / 0x80 * bytes[1] * 0x80;
    if (prefix_size + size <= values.size()) {
      values.remove_prefix(prefix_size + size);
      return std::string_view(values.data() - size, size);
    }
  }
  ByteReader reader(as_bytes(values));
  const ByteView value = reader.read_sized_bytes();
  values = as_text(reader.get_remaining());
  return reader.has_failed() ? std::nullopt : std::optional(as_text(value));
}

std::vector<std::string_view> split_values(std::string_view values) {
  constexpr size_t kTypicalValueSize = 64;
  constexpr size_t kMaxPrefetchSize = size_t{32} << 10;
  // Each size is found from the previous one, so cache misses would otherwise not overlap.
  prefetch_memory(values.data(), std::min(values.size(), kMaxPrefetchSize));
  std::vector<std::string_view> result;
  result.reserve(values.size() / kTypicalValueSize);
  while (const auto value = take_value(values)) result.push_back(*value);
  return result;
}

std::string join_values(const std::vector<std::string_view>& values) {
  size_t size = 0;
  for (const std::string_view value : values) size += value.size() + 2;
  std::string joined;
  joined.reserve(size);
  for (const std::string_view value : values) append_value(joined, value);
  return joined;
}

std::string merge_values(std::string_view key, std::string_view values) {
  std::vector<std::string_view> list = split_values(values);
  if (list.empty()) return {};
  if (get_table(key) == Table::kLegs) return merge_records(std::move(list));
  return get_table(key) == Table::kCatalog ? merge_catalog_values(list) : merge_coverage_values(list);
}

std::string subtract_values(std::string_view values, std::string_view known) {
  std::vector<std::string_view> difference;
  std::ranges::set_difference(split_values(values), split_values(known), std::back_inserter(difference));
  return join_values(difference);
}

void append_batch_rows(std::vector<RowView>& rows, std::string_view batch) {
  const size_t previous_count = rows.size();
  const bool is_valid = visit_fields(batch, [&](int batch_field, std::string_view message) {
    if (batch_field != pb::RowBatch::kRowsFieldNumber) return true;
    RowView row;
    const bool is_valid_row = visit_fields(message, [&](int field, std::string_view content) {
      if (field == pb::Row::kKeyFieldNumber) row.key = content;
      if (field == pb::Row::kValuesFieldNumber) row.values = content;
      return true;
    });
    if (is_valid_row_key(row.key)) rows.push_back(row);
    return is_valid_row;
  });
  if (!is_valid) rows.resize(previous_count);
}

pb::Row make_row(std::string key, std::string values) {
  pb::Row row;
  row.set_key(std::move(key));
  row.set_values(std::move(values));
  return row;
}

pb::Row make_catalog_row(CatalogEntry entry) {
  pb::CatalogValue value;
  value.set_version(entry.version);
  value.set_value(std::move(entry.value));
  value.set_expires_at(entry.expires_at);
  value.set_erases_earlier_values(entry.erases_earlier_values);
  pb::Row row = make_row(make_catalog_key(entry.key), "");
  append_value(*row.mutable_values(), value.SerializeAsString());
  return row;
}

pb::Row make_record_row(pb::Record record) {
  pb::Row row = make_row(make_leg_key(from_proto(record.leg())), "");
  append_record(*row.mutable_values(), std::move(record));
  return row;
}

RecordHeader read_record_header(std::string_view value) {
  RecordHeader header;
  if (read_usual_header(value, header)) return header;
  // `time` is the only field of Record that is not length-delimited, and the fact is serialized last.
  for (ByteReader reader(as_bytes(value)); !reader.get_remaining().empty();) {
    const uint64_t field = reader.read_varint() >> 3;
    if (field == pb::Record::kTimeFieldNumber) {
      header.time = reader.read_varint();
    } else if (is_fact_number(field)) {
      header.fact = static_cast<pb::Record::FactCase>(field);
      break;
    } else if (const ByteView content = reader.read_sized_bytes(); field == pb::Record::kNodeFieldNumber) {
      header.node = as_text(content);
    }
  }
  return header;
}

std::vector<std::string_view> find_nested_fields(std::string_view message, int outer_number,
                                                 int inner_number) {
  std::vector<std::string_view> fields;
  const bool is_valid = visit_fields(message, [&](int outer, std::string_view outer_content) {
    return outer != outer_number || visit_fields(outer_content, [&](int inner, std::string_view content) {
             if (inner == inner_number) fields.push_back(content);
             return true;
           });
  });
  if (!is_valid) fields.clear();
  return fields;
}

uint64_t find_varint_field(std::string_view message, int number) {
  google::protobuf::io::CodedInputStream input(as_bytes(message).data(), static_cast<int>(message.size()));
  uint64_t value = 0;
  while (const uint32_t tag = input.ReadTag()) {
    const bool is_match = tag == WireFormat::MakeTag(number, WireFormat::WIRETYPE_VARINT);
    if (!(is_match ? input.ReadVarint64(&value) : WireFormat::SkipField(&input, tag))) return 0;
  }
  return value;
}

const pb::Record& parse_record(std::string_view value, google::protobuf::Arena& arena) {
  pb::Record& record = *google::protobuf::Arena::CreateMessage<pb::Record>(&arena);
  if (!record.ParseFromArray(value.data(), static_cast<int>(value.size()))) record.Clear();
  return record;
}

bool contains_fact(std::string_view values, std::initializer_list<pb::Record::FactCase> facts) {
  while (const auto value = take_value(values)) {
    if (std::ranges::count(facts, read_record_header(*value).fact)) return true;
  }
  return false;
}

LegRowSummary summarize_leg_row(std::string_view values) {
  LegRowSummary summary;
  while (const auto value = take_value(values)) {
    const RecordHeader header = read_record_header(*value);
    summary.last_time = std::max(summary.last_time, header.time);
    if (header.fact == pb::Record::kDeletion) append_value(summary.tombstones, *value);
    summary.is_kept |= header.fact == pb::Record::kKeep;
    if (header.fact == pb::Record::kKeep || header.fact == pb::Record::kSeal)
      append_value(summary.search_values, *value);
  }
  return summary;
}

std::vector<pb::Record> select_records(std::string_view values,
                                       std::initializer_list<pb::Record::FactCase> facts) {
  std::vector<pb::Record> records;
  while (const auto value = take_value(values)) {
    if (std::ranges::count(facts, read_record_header(*value).fact))
      records.push_back(parse_message<pb::Record>(*value));
  }
  return records;
}

}  // namespace callcap
