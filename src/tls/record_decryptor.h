#pragma once

#include "tls/key_store.h"
#include "tls/record_reassembler.h"

namespace callcap::tls {

// The keys, and a bound on the work of searching them that all connections share.
struct KeySearch {
  const KeyStore& keys;
  int64_t trial_budget = 0;  // One trial costs as much as the decryption of a record.
};

// Decrypts the records of one direction of a connection, also out of order and after missing ones.
class RecordDecryptor {
 public:
  struct Result {
    enum class Outcome : uint8_t { kDecrypted, kNoKey, kNotAuthentic };

    Outcome outcome = Outcome::kNoKey;
    uint8_t content_type = 0;
    Bytes content;
    // Of application data in the plain text. A missing record leaves a hole in these positions.
    int64_t position = 0;
    // A record that follows later ones had this many positions more than its application data. They are
    // removed, so the plain text of the later records moves back.
    int64_t removed_position_count = 0;
  };

  struct RecordContext {
    bool is_client = false;
    // A failure is expected, so only the next sequence number is tried.
    bool may_be_handshake = false;
    // No record before this TCP position and before the present record is still to be decrypted.
    int64_t complete_position = INT64_MIN;
  };

  Result decrypt_record(const Record& record, const Session& session, const RecordContext& context,
                        KeySearch& search);

  struct FoundSession {
    Session session;
    bool is_client = false;
  };
  // For a connection whose ClientHello was not captured. Continues the search for the secrets that decrypt
  // `record`.
  std::optional<FoundSession> find_session(const Record& record, const Session& captured, KeySearch& search);

  bool is_synchronized() const { return end_position_ != 0; }
  // Returns a decryptor that expects the same or a later record, at any position.
  RecordDecryptor copy_without_position() const {
    RecordDecryptor copy = *this;
    copy.end_position_ = 0;
    copy.padding_sizes_.clear();
    return copy;
  }

  // The key is derived again from the key log.
  void serialize(auto& archive) {
    archive(generation_, next_sequence_number_, end_position_, position_offset_, padding_sizes_);
  }

 private:
  struct Match {
    TrafficKey key;
    uint64_t sequence_number = 0;
  };

  std::vector<TrafficKey> list_keys(const Session& session, bool is_client, const KeyStore& keys) const;
  // Searches `key` and the keys that follow it.
  std::optional<Match> resynchronize(const Record& record, TrafficKey key, KeySearch& search) const;
  std::optional<Match> match_session_key(const Record& record, TrafficKey key, KeySearch& search) const;
  void accept_record(const Record& record, Match match, int64_t complete_position, Result& result);

  std::optional<TrafficKey> key_;
  uint32_t generation_ = 0;
  uint64_t next_sequence_number_ = 0;
  int64_t end_position_ = 0;  // Of the record before `next_sequence_number_`.
  // The position of plain text is this value plus that of its record, less the overhead of the earlier
  // records with the same key, plus `padding_sizes_` of the later records.
  int64_t position_offset_ = 0;
  // By TCP position, the padding and other content of the records that a missing one can precede. They are
  // subtracted from `position_offset_`.
  std::map<int64_t, int64_t> padding_sizes_;
  uint64_t search_pass_ = 0;    // Each pass tries further sequence numbers.
  uint64_t search_cursor_ = 0;  // The pass continues before the session with this ordinal, unless it is 0.
};

}  // namespace callcap::tls
