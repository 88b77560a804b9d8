#include "tls/record_decryptor.h"

namespace callcap::tls {
namespace {

using Outcome = RecordDecryptor::Result::Outcome;

constexpr uint8_t kKeyUpdate = 24;
// The cost of these steps in trials.
constexpr int64_t kDerivationCost = 8;
constexpr int64_t kTls13RecoveryCost = 4;
constexpr int64_t kTls12RecoveryCost = 48;
// A suite without GCM needs one trial for each sequence number.
constexpr uint64_t kFreeWindowSize = 32;
// A connection whose session is known may exceed the budget by this much, with small windows.
constexpr int64_t kMaxExcessTrialCount = 10'000;
constexpr uint64_t kWindowSize = 512;
constexpr uint64_t kMaxPassCount = 4096;
constexpr uint64_t kMaxPassesPerRecord = 8;
constexpr uint32_t kGenerationsPerPass = 3;
constexpr uint64_t kGenerationPassCount = 16;

// Returns the sequence number at which `record` is authentic. Unless the cipher reveals it, the result is one
// of the `count` numbers from `first`.
std::optional<uint64_t> find_sequence_number(const TrafficKey& key, ByteView record, uint64_t first,
                                             uint64_t count, KeySearch& search) {
  if (key.can_recover_sequence_number()) {
    search.trial_budget -= key.is_tls13() ? kTls13RecoveryCost : kTls12RecoveryCost;
    return key.recover_sequence_number(record);
  }
  Bytes content;
  for (uint64_t number = first; number < first + count; ++number, --search.trial_budget) {
    if (key.decrypt_record(record, number, content)) return number;
  }
  return std::nullopt;
}

}  // namespace

std::vector<TrafficKey> RecordDecryptor::list_keys(const Session& session, bool is_client,
                                                   const KeyStore& keys) const {
  const SessionSecrets* secrets = keys.find_secrets(session.client_random);
  std::vector<TrafficKey> result =
      secrets ? secrets->derive_keys(session, is_client) : std::vector<TrafficKey>();
  for (TrafficKey& key : result) {
    while (key.is_tls13() && key.get_generation() < generation_) key = key.derive_next_key();
  }
  return result;
}

RecordDecryptor::Result RecordDecryptor::decrypt_record(const Record& record, const Session& session,
                                                        const RecordContext& context, KeySearch& search) {
  Result result;
  const auto try_match = [&](const std::optional<Match>& match) {
    const std::optional<uint8_t> type =
        match ? match->key.decrypt_record(record.bytes, match->sequence_number, result.content)
              : std::nullopt;
    if (!type) return false;
    result.content_type = *type;
    accept_record(record, *match, context.complete_position, result);
    return true;
  };
  // In TLS 1.2, the first record with a key is the Finished message.
  const auto try_next_record = [&](const TrafficKey& key) {
    return try_match(Match{key, std::max<uint64_t>(next_sequence_number_, !key.is_tls13())});
  };
  std::vector<TrafficKey> keys =
      key_ ? std::vector{*key_} : list_keys(session, context.is_client, search.keys);
  if (keys.empty()) return {Outcome::kNoKey};
  if (keys.size() == 1) key_ = keys[0];
  if (std::ranges::any_of(keys, try_next_record)) return result;
  if (context.may_be_handshake || search.trial_budget < -kMaxExcessTrialCount)
    return {Outcome::kNotAuthentic};

  // After a renegotiation, `session` has other keys than `key_`.
  if (key_ && !key_->is_tls13())
    std::ranges::copy(list_keys(session, context.is_client, search.keys), std::back_inserter(keys));
  for (uint64_t pass_count = 0; pass_count < kMaxPassesPerRecord; ++pass_count) {
    for (const TrafficKey& key : keys) {
      if (try_match(resynchronize(record, key, search))) return result;
    }
    if (search.trial_budget <= 0) break;
    search_pass_ = (search_pass_ + 1) % kMaxPassCount;
  }
  return {Outcome::kNotAuthentic};
}

std::optional<RecordDecryptor::Match> RecordDecryptor::resynchronize(const Record& record, TrafficKey key,
                                                                     KeySearch& search) const {
  const uint64_t window_size = search.trial_budget > 0 ? kWindowSize : kFreeWindowSize;
  const uint64_t first =
      record.position < end_position_
          ? next_sequence_number_ - std::min(next_sequence_number_, window_size)
          : next_sequence_number_ + (std::max<uint64_t>(search_pass_, 1) - 1) * kWindowSize;
  if (const auto number = find_sequence_number(key, record.bytes, first, window_size, search))
    return Match{key, *number};
  return match_session_key(record, std::move(key), search);
}

// Tries the first sequence numbers of `key` and of the next keys.
std::optional<RecordDecryptor::Match> RecordDecryptor::match_session_key(const Record& record, TrafficKey key,
                                                                         KeySearch& search) const {
  const uint64_t extra_pass_count = search.trial_budget > 0 ? search_pass_ % kGenerationPassCount : 0;
  for (uint64_t remaining = kGenerationsPerPass * (1 + extra_pass_count);; key = key.derive_next_key()) {
    search.trial_budget -= kDerivationCost;
    if (const auto number = find_sequence_number(key, record.bytes, 0, kFreeWindowSize, search))
      return Match{key, *number};
    if (!key.is_tls13() || --remaining == 0) return std::nullopt;
  }
}

void RecordDecryptor::accept_record(const Record& record, Match match, int64_t complete_position,
                                    Result& result) {
  const auto overhead = static_cast<int64_t>(match.key.get_overhead());
  const auto start_key = [&] {
    position_offset_ -= overhead * static_cast<int64_t>(std::exchange(next_sequence_number_, 0));
  };
  const bool is_newest = record.position >= end_position_;
  if (is_newest &&
      (match.key.get_generation() != generation_ || match.sequence_number < next_sequence_number_))
    start_key();
  result.outcome = Outcome::kDecrypted;
  result.position =
      position_offset_ + record.position - overhead * static_cast<int64_t>(match.sequence_number);
  for (auto later = padding_sizes_.upper_bound(record.position); later != padding_sizes_.end(); ++later)
    result.position += later->second;
  // Padding and other content take no positions.
  const int64_t data_size = result.content_type == kApplicationData ? std::ssize(result.content) : 0;
  const int64_t padding_size = std::ssize(record.bytes) - overhead - data_size;
  position_offset_ -= padding_size;
  padding_sizes_.erase(padding_sizes_.begin(),
                       padding_sizes_.lower_bound(std::min(complete_position, record.position)));
  if (padding_size != 0 && record.position >= complete_position)
    padding_sizes_[record.position] = padding_size;
  search_pass_ = 0;
  if (!is_newest) {
    result.removed_position_count = padding_size;
    return;
  }

  next_sequence_number_ = match.sequence_number + 1;
  end_position_ = record.position + std::ssize(record.bytes);
  key_ = std::move(match.key);
  if (key_->is_tls13() && result.content_type == kHandshake && result.content.size() == 5 &&
      result.content[0] == kKeyUpdate) {
    key_ = key_->derive_next_key();
    start_key();
  }
  generation_ = key_->get_generation();
}

std::optional<RecordDecryptor::FoundSession> RecordDecryptor::find_session(const Record& record,
                                                                           const Session& captured,
                                                                           KeySearch& search) {
  const std::deque<SessionSecrets>& sessions = search.keys.get_sessions();
  const uint64_t first_ordinal = search.keys.get_removed_count();
  for (uint64_t pass_count = 0;
       !sessions.empty() && search.trial_budget > 0 && pass_count < kMaxPassesPerRecord;) {
    if (search_cursor_ <= first_ordinal) search_cursor_ = first_ordinal + sessions.size();
    const SessionSecrets& secrets = sessions[--search_cursor_ - first_ordinal];
    --search.trial_budget;
    for (const bool is_client : {true, false}) {
      for (const TrafficKey& key : secrets.derive_keys(captured, is_client)) {
        // The first pass is quick, because most connections are young or use AES-GCM.
        const std::optional<Match> match = search_pass_ == 0 || key.can_recover_sequence_number()
                                               ? match_session_key(record, key, search)
                                               : resynchronize(record, key, search);
        if (!match) continue;
        key_ = match->key;
        generation_ = match->key.get_generation();
        next_sequence_number_ = match->sequence_number;
        end_position_ = record.position;
        search_pass_ = 0;
        FoundSession found{secrets.session.suite_id != 0 ? secrets.session : captured, is_client};
        found.session.client_random = secrets.session.client_random;
        return found;
      }
    }
    if (search_cursor_ > first_ordinal) continue;
    ++pass_count;
    search_pass_ = (search_pass_ + 1) % kMaxPassCount;
  }
  return std::nullopt;
}

}  // namespace callcap::tls
