#pragma once

#include <set>
#include <string>

#include "base/time.h"
#include "proto/records.pb.h"

// The identifiers of a call in its records and its tombstone.
namespace callcap {

// A second fork answers within this time after the first, whose answer cancels it.
inline constexpr Duration kForkWindow = 2 * kSecond;

// What is known of the messages of one use of a LegId.
struct DialogHistory {
  Timestamp last_time = 0;    // Of its latest state, or 0 without one.
  Timestamp answer_time = 0;  // Or the time of the first message in an established dialog. 0 without either.
  Timestamp end = 0;          // Includes its subscriptions. 0 unless it has ended on every node.
  std::set<uint32_t> tag_hashes;                     // See LegRecord.dialog_tag_hashes.
  std::set<uint64_t> transaction_keys;               // See LegRecord.transaction_keys.
  std::set<std::string, std::less<>> outcome_nodes;  // The nodes that saw its answer or its end.

  bool has_tag(uint32_t tag_hash) const { return tag_hash != 0 && tag_hashes.contains(tag_hash); }
  // `key` is a transaction key.
  bool has_branch(uint64_t key) const;
  // True if a transaction of the call had the hop and CSeq in `key`, and none had its Via branch.
  bool has_reused_sequence(uint64_t key) const;
  void add_history(const DialogHistory& other);
};

// Returns an element of LegRecord.transaction_keys.
inline uint64_t make_transaction_key(uint64_t sequence_hash, uint64_t branch_hash) {
  return sequence_hash << 32 | static_cast<uint32_t>(branch_hash);
}

inline bool have_same_branch(uint64_t first_key, uint64_t second_key) {
  return static_cast<uint32_t>(first_key) == static_cast<uint32_t>(second_key);
}

// False if a key has no CSeq hash.
inline bool have_same_sequence(uint64_t first_key, uint64_t second_key) {
  return first_key >> 32 == second_key >> 32 && first_key >> 32 != 0;
}

// Returns the time of the answer in `state`, or of its first message in an established dialog, or 0.
Timestamp find_dialog_start(const pb::LegRecord& state);

// True if `state`, whose start `node` missed, is of a later call than `previous`. It is only for records
// without LegRecord.is_instance, and must not change, so that their calls keep their packets.
bool is_other_call(const DialogHistory& previous, const pb::LegRecord& state, std::string_view node);

// False if `deletion` erases no record of `node`, which is empty for the records that the index writes.
bool applies_to_node(const pb::DeletionRecord& deletion, std::string_view node);
inline bool applies_to_all_nodes(const pb::DeletionRecord& deletion) {
  return !deletion.has_only_node() && deletion.excluded_nodes().empty();
}

DialogHistory read_dialog_history(const pb::DeletionRecord& deletion);
void write_dialog_history(const DialogHistory& history, pb::DeletionRecord& deletion);

}  // namespace callcap
