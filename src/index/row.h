#pragma once

#include "cluster/catalog.h"
#include "index/key_value_store.h"
#include "manifest/coverage.h"
#include "proto/index.pb.h"

// A row is a key and a set of values. Replicas converge because merge_values is commutative and idempotent.
namespace callcap {

// The first byte of a key in the KeyValueStore. The first three tables hold rows.
enum class Table : char {
  kCatalog = 'c',
  kCoverage = 'd',
  kLegs = 'e',
  kChangeLog = 'l',
  kMarkers = 'm',
  kMetadata = 'n',
  kCalls = 'r',
  kSearch = 's',
  kExpiry = 'x',
};

inline constexpr size_t kLegKeySize = 17;
// A lookup by Call-ID returns the calls of at most this many From tags.
inline constexpr size_t kMaxTagCount = 200;
// Reading a larger row is refused. A call of 24 hours on three nodes has about 6 MiB.
inline constexpr size_t kMaxRowSize = size_t{16} << 20;

inline std::string make_table_prefix(Table table) { return {static_cast<char>(table)}; }
inline Table get_table(std::string_view key) { return static_cast<Table>(key.front()); }
// Big-endian, so that keys sort by value.
std::string encode_key_integer(uint64_t value);
uint64_t decode_key_integer(std::string_view key, size_t offset);
// `prefix` must have a byte other than 0xff.
KeyRange make_prefix_range(std::string prefix);

std::string make_call_id_prefix(uint64_t call_id_hash);
std::string make_leg_key(const LegId& leg);
LegId parse_leg_key(std::string_view key);
std::string make_catalog_key(std::string_view name);
// `day` counts from the Unix epoch.
std::string make_coverage_key(int64_t day, std::string_view node);
// The rows that the seal of a call needs at `now`, unless the call lasted for hours.
std::vector<std::string> list_recent_coverage_keys(std::string_view node, Timestamp now);
inline bool is_leg_key(std::string_view key) {
  return key.size() == kLegKeySize && get_table(key) == Table::kLegs;
}
bool is_valid_row_key(std::string_view key);
// A coverage row belongs to all shards, and any other row to one.
ShardMask get_row_shards(std::string_view key);

std::vector<size_t> list_shards(ShardMask shards);
// Lowers `bound` to `other`. An empty one is no bound.
void keep_first_bound(std::string& bound, const std::string& other);

void append_varint(std::string& output, uint64_t value);
void append_value(std::string& values, std::string_view value);
// Appends `record` without its leg, which is in the row key.
void append_record(std::string& values, pb::Record record);
// Removes the first value from `values`. Returns nothing at their end, or if the value is truncated.
std::optional<std::string_view> take_value(std::string_view& values);
std::vector<std::string_view> split_values(std::string_view values);
std::string join_values(const std::vector<std::string_view>& values);
// Returns the canonical form of a concatenation of values: sorted, and without duplicate or superseded
// values.
std::string merge_values(std::string_view key, std::string_view values);
// Returns those of `values` that are not in `known`. Both are canonical.
std::string subtract_values(std::string_view values, std::string_view known);

// A row inside a buffer that outlives it.
struct RowView {
  std::string_view key;
  std::string_view values;
};

// Appends the rows of a serialized RowBatch that have a valid key. Appends none if `batch` is malformed.
void append_batch_rows(std::vector<RowView>& rows, std::string_view batch);

pb::Row make_row(std::string key, std::string values);
pb::Row make_catalog_row(CatalogEntry entry);
pb::Row make_record_row(pb::Record record);

// The fields of a serialized Record that can be read without parsing its fact.
struct RecordHeader {
  std::string_view node;
  Timestamp time = 0;
  pb::Record::FactCase fact = pb::Record::FACT_NOT_SET;
};

RecordHeader read_record_header(std::string_view value);
// These two read a part of a serialized message, and return nothing or 0 if they find it malformed.
std::vector<std::string_view> find_nested_fields(std::string_view message, int outer_number,
                                                 int inner_number);
uint64_t find_varint_field(std::string_view message, int number);
// Returns an empty record if `value` is malformed.
const pb::Record& parse_record(std::string_view value, google::protobuf::Arena& arena);
bool contains_fact(std::string_view values, std::initializer_list<pb::Record::FactCase> facts);
// Parses the records of a leg row that have one of `facts`.
std::vector<pb::Record> select_records(std::string_view values,
                                       std::initializer_list<pb::Record::FactCase> facts);

// What storing a leg row needs to know of its records.
struct LegRowSummary {
  Timestamp last_time = 0;
  std::string tombstones;
  bool is_kept = false;
  std::string search_values;  // The records with a search entry.
};

LegRowSummary summarize_leg_row(std::string_view values);

// Returns an empty message if `bytes` is malformed.
template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) message.Clear();
  return message;
}

}  // namespace callcap
