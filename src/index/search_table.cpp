#include "index/search_table.h"

#include <absl/strings/str_cat.h>

#include <set>

#include "index/search_terms.h"

namespace callcap {
namespace {

constexpr int64_t kKeptBucket = std::numeric_limits<int64_t>::max();
// If a prefix has more keys than this in one hour, matches are frequent enough to find them in time order.
constexpr size_t kMaxPrefixKeyCount = 20'000;
// The work of one request, in keys scanned.
constexpr int64_t kWorkLimit = 1'000'000;
constexpr int64_t kPointReadWork = 100;
constexpr int64_t kTermSearchPartCount = 6;

std::string make_bucket_prefix(int64_t bucket) {
  return make_table_prefix(Table::kSearch) + encode_key_integer(bucket);
}

// The keys of the empty term list all calls, and their values are the calls' terms.
std::string make_term_prefix(int64_t bucket, const std::string& term) {
  return make_bucket_prefix(bucket) + term + '\0';
}

std::string_view get_position(std::string_view key) { return key.substr(key.size() - kSearchPositionSize); }

class TableSearch {
 public:
  TableSearch(KeyValueStore& store, const pb::SearchRequest& request)
      : store_(store),
        request_(request),
        key_terms_(list_candidate_keys(request.conditions())),
        range_{request.first_position(), get_first_position_before(request.min_call_start())} {}

  void add_match(std::string_view position) {
    if (!range_.contains_key(position)) return;
    matches_.emplace(position);
    if (matches_.size() > request_.limit()) truncate_range(*matches_.rbegin());
  }

  Status search_buckets(SearchPart part, Timestamp retention_start) {
    if (part.index == 0) RETURN_IF_ERROR(search_bucket(kKeptBucket));
    if (request_.needs_keep_record()) return absl::OkStatus();
    for (int64_t bucket = decode_search_position(range_.start).start / kHour;
         bucket >= std::max(retention_start, decode_search_position(range_.end).start) / kHour; --bucket) {
      if (bucket % part.count == part.index) RETURN_IF_ERROR(search_bucket(bucket));
    }
    return absl::OkStatus();
  }

  pb::SearchResponse make_response() const {
    pb::SearchResponse response;
    response.mutable_positions()->Assign(matches_.begin(), matches_.end());
    if (is_truncated_) response.set_next_position(range_.end);
    return response;
  }

 private:
  void truncate_range(std::string_view end) {
    range_.end = end;
    is_truncated_ = true;
    matches_.erase(matches_.lower_bound(range_.end), matches_.end());
  }

  // Returns false if `position` and all later ones are outside the range or the work limit.
  bool charge_work(std::string_view position, int64_t work) {
    if (position < range_.end && position > range_.start && (work_ += work) > kWorkLimit)
      truncate_range(position);
    return position < range_.end;
  }

  Status search_bucket(int64_t bucket) {
    if (key_terms_.empty()) return search_by_time(bucket);
    std::set<std::string> candidates;
    size_t key_count = 0;
    for (const auto& [term, is_prefix] : key_terms_) {
      const std::string exact_prefix = make_term_prefix(bucket, term);
      const KeyRange keys = is_prefix ? make_prefix_range(make_bucket_prefix(bucket) + term)
                                      : KeyRange{exact_prefix + range_.start, exact_prefix + range_.end};
      RETURN_IF_ERROR(store_.scan_range(keys, [&](std::string_view key, std::string_view) {
        if (range_.contains_key(get_position(key))) candidates.emplace(get_position(key));
        return ++key_count <= kMaxPrefixKeyCount;
      }));
    }
    work_ += key_count;
    if (key_count > kMaxPrefixKeyCount) return search_by_time(bucket);
    return check_candidates(bucket, candidates);
  }

  Status check_candidates(int64_t bucket, const std::set<std::string>& positions) {
    // The client discards the few other numbers that have the same subscriber digits.
    const bool needs_terms = request_.conditions_size() > 1;
    for (const std::string& position : positions) {
      if (!charge_work(position, needs_terms ? kPointReadWork : 0)) break;
      if (needs_terms) {
        ASSIGN_OR_RETURN(const auto terms, store_.get_value(make_term_prefix(bucket, "") + position));
        if (!terms || !matches_conditions(*terms, request_.conditions())) continue;
      }
      add_match(position);
    }
    return absl::OkStatus();
  }

  Status search_by_time(int64_t bucket) {
    const std::string prefix = make_term_prefix(bucket, "");
    return store_.scan_range({prefix + range_.start, prefix + range_.end},
                             [&](std::string_view key, std::string_view terms) {
                               if (!charge_work(get_position(key), 1)) return false;
                               if (matches_conditions(terms, request_.conditions()))
                                 add_match(get_position(key));
                               return true;
                             });
  }

  KeyValueStore& store_;
  const pb::SearchRequest& request_;
  std::vector<KeyTerm> key_terms_;
  KeyRange range_;  // Of positions.
  bool is_truncated_ = false;
  int64_t work_ = 0;
  std::set<std::string> matches_;
};

}  // namespace

std::vector<Mutation> make_search_mutations(std::string_view row_key, std::string_view values) {
  // Revisions of a call can have different terms. A superset is correct, because the client checks each
  // match.
  std::map<std::string, std::string> entries;
  while (const auto value = take_value(values)) {
    const pb::Record::FactCase fact = read_record_header(*value).fact;
    if (fact != pb::Record::kSeal && fact != pb::Record::kKeep) continue;
    const bool is_kept = fact == pb::Record::kKeep;
    const std::vector<std::string_view> fields = find_nested_fields(
        *value, fact,
        is_kept ? int{pb::KeepRecord::kSearchEntryFieldNumber} : pb::SealRecord::kSearchEntryFieldNumber);
    const auto entry = parse_message<pb::SearchEntry>(fields.empty() ? "" : fields.back());
    if (entry.call_start() == 0) continue;
    const int64_t bucket = is_kept ? kKeptBucket : entry.call_start() / kHour;
    const std::string position = encode_search_position({entry.call_start(), parse_leg_key(row_key)});
    entries[make_term_prefix(bucket, "") + position] += join_terms(entry);
    const std::string prefix = make_bucket_prefix(bucket);
    for (const std::string& term : list_key_terms(entry))
      entries.try_emplace(absl::StrCat(prefix, term, absl::string_view("", 1), position));
  }
  std::vector<Mutation> mutations;
  mutations.reserve(entries.size());
  while (!entries.empty()) {
    auto entry = entries.extract(entries.begin());
    mutations.push_back({Mutation::Kind::kPut, std::move(entry.key()), std::move(entry.mapped())});
  }
  return mutations;
}

KeyRange get_expired_search_range(Timestamp time) {
  return {make_bucket_prefix(0), make_bucket_prefix(std::max<Timestamp>(time, 0) / kHour)};
}

StatusOr<bool> has_call_before(KeyValueStore& store, Timestamp time) {
  const std::string prefix = make_term_prefix(std::max<Timestamp>(time, 0) / kHour, "");
  const KeyRange same_hour = {prefix + get_first_position_before(time), make_prefix_range(prefix).end};
  bool has_call = false;
  for (const KeyRange& range : {get_expired_search_range(time), same_hour}) {
    RETURN_IF_ERROR(store.scan_range(range, [&](std::string_view, std::string_view) {
      has_call = true;
      return false;
    }));
  }
  return has_call;
}

std::vector<SearchPart> list_search_parts(const pb::SearchRequest& request) {
  const int64_t count = list_candidate_keys(request.conditions()).empty() ? 1 : kTermSearchPartCount;
  std::vector<SearchPart> parts;
  while (std::ssize(parts) < count) parts.push_back({std::ssize(parts), count});
  return parts;
}

pb::SearchResponse merge_search_responses(const std::vector<pb::SearchResponse>& responses, size_t limit) {
  std::set<std::string> positions;
  std::set<std::string> bounds;
  for (const pb::SearchResponse& response : responses) {
    positions.insert(response.positions().begin(), response.positions().end());
    if (!response.next_position().empty()) bounds.insert(response.next_position());
  }
  if (positions.size() > limit) bounds.insert(*std::next(positions.begin(), limit));
  pb::SearchResponse merged;
  if (!bounds.empty()) {
    merged.set_next_position(*bounds.begin());
    positions.erase(positions.lower_bound(*bounds.begin()), positions.end());
  }
  merged.mutable_positions()->Assign(positions.begin(), positions.end());
  return merged;
}

StatusOr<pb::SearchResponse> search_table(KeyValueStore& store, const pb::SearchRequest& request,
                                          SearchPart part, std::vector<std::string> unsealed_positions,
                                          Timestamp retention_start) {
  TableSearch search(store, request);
  if (request.needs_keep_record()) unsealed_positions.clear();
  for (const std::string& position : unsealed_positions) search.add_match(position);
  RETURN_IF_ERROR(search.search_buckets(part, retention_start));
  return search.make_response();
}

}  // namespace callcap
