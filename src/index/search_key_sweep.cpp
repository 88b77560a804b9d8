#include "index/search_key_sweep.h"

#include "index/search_table.h"
#include "index/search_terms.h"

namespace callcap {
namespace {

constexpr size_t kMaxScannedKeyCount = 16'384;
constexpr size_t kBucketPrefixSize = 1 + sizeof(uint64_t);

// Its value is the mask of the shards, followed by the key prefix of the first hour that is not done.
std::string make_sweep_key() { return make_table_prefix(Table::kMetadata) + "search_key_sweep"; }

LegId get_key_leg(std::string_view key) {
  return decode_search_position(key.substr(key.size() - kSearchPositionSize)).leg;
}

}  // namespace

StatusOr<Mutation> SearchKeySweep::add_shard(size_t shard) {
  ASSIGN_OR_RETURN(const std::optional<std::string> state, store_.get_value(make_sweep_key()));
  const ShardMask shards = get_shard_bit(shard) | (state ? decode_key_integer(*state, 0) : 0);
  next_key_.clear();
  return Mutation{Mutation::Kind::kPut, make_sweep_key(),
                  encode_key_integer(shards) + make_table_prefix(Table::kSearch)};
}

StatusOr<bool> SearchKeySweep::run_step(std::vector<KeyRange>& erased_ranges) {
  ASSIGN_OR_RETURN(const std::optional<std::string> state, store_.get_value(make_sweep_key()));
  if (!state) return false;
  const ShardMask shards = decode_key_integer(*state, 0);
  const std::string bucket = state->substr(sizeof(shards));
  const std::string table_end = make_prefix_range(make_table_prefix(Table::kSearch)).end;
  std::string next_key = table_end;
  std::vector<std::string> keys;
  size_t scanned_count = 0;
  RETURN_IF_ERROR(store_.scan_range({std::max(bucket, next_key_), table_end},
                                    [&](std::string_view key, std::string_view) {
                                      if (++scanned_count > kMaxScannedKeyCount) {
                                        next_key = key;
                                        return false;
                                      }
                                      if (get_leg_shard(get_key_leg(key)) & shards) keys.emplace_back(key);
                                      return true;
                                    }));

  std::vector<Mutation> mutations;
  for (std::string& key : keys) {
    ASSIGN_OR_RETURN(const bool is_in_use, is_key_in_use(key));
    if (!is_in_use) mutations.push_back({Mutation::Kind::kDelete, std::move(key)});
  }
  const bool has_more = next_key != table_end;
  const std::string next_bucket = next_key.substr(0, kBucketPrefixSize);
  mutations.push_back(
      has_more ? Mutation{Mutation::Kind::kPut, make_sweep_key(), encode_key_integer(shards) + next_bucket}
               : Mutation{Mutation::Kind::kDelete, make_sweep_key()});
  RETURN_IF_ERROR(store_.write_batch(mutations));
  if (next_bucket != bucket) erased_ranges.push_back({bucket, next_bucket});
  next_key_ = has_more ? next_key : "";
  return has_more;
}

// The shard may have returned since its removal.
StatusOr<bool> SearchKeySweep::is_key_in_use(const std::string& key) const {
  ASSIGN_OR_RETURN(const pb::Row row, read_row_(make_leg_key(get_key_leg(key))));
  return std::ranges::count(make_search_mutations(row.key(), row.values()), key, &Mutation::key) > 0;
}

}  // namespace callcap
