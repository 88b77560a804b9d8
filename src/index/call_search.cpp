#include "index/call_search.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "index/search_terms.h"

namespace callcap {
namespace {

constexpr size_t kMaxPageSize = 1000;
// No further request is started for a page after this long.
constexpr Duration kPageTimeout = kSecond;
constexpr Duration kWorstPageTimeout = 3 * kSecond;
// A page waits this long for a shard whose quorum needs a suspected node.
constexpr Duration kSuspectedNodeTimeout = 500 * kMillisecond;

// These bound the size of a page token.
constexpr size_t kMaxProvisionalPositionCount = 64;
constexpr size_t kMaxDeferredPositionCount = 32;

// Its text has the three members in this order, with a position of zeros before any deferred ones.
struct PageToken {
  std::string next_position;
  // Where earlier pages listed a call whose position can still change, and so be on a later page.
  std::vector<std::string> provisional_positions;
  // Of calls that matched at an earlier position than their own, where the replicas may not find them.
  std::set<std::string> deferred_positions;
};

struct ResolvedCall {
  CallSummary summary;
  bool is_position_provisional = false;
};

Status make_token_error(const std::string& text) {
  return absl::InvalidArgumentError(fmt::format("page token \"{}\" is not from a search result", text));
}

StatusOr<PageToken> parse_page_token(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(text);
  if (bytes.size() % kSearchPositionSize != 0 || absl::BytesToHexString(bytes) != text)
    return make_token_error(text);
  PageToken token{.next_position = bytes.substr(0, kSearchPositionSize)};
  bool is_deferred = false;
  for (size_t offset = kSearchPositionSize; offset < bytes.size(); offset += kSearchPositionSize) {
    std::string position = bytes.substr(offset, kSearchPositionSize);
    if (position == std::string(kSearchPositionSize, '\0')) {
      is_deferred = true;
    } else if (is_deferred) {
      token.deferred_positions.insert(std::move(position));
    } else {
      token.provisional_positions.push_back(std::move(position));
    }
  }
  return token;
}

std::string format_page_token(const PageToken& token) {
  if (token.next_position.empty()) return "";
  const std::span positions(token.provisional_positions);
  std::string bytes = token.next_position;
  for (const std::string& position : positions.last(std::min(positions.size(), kMaxProvisionalPositionCount)))
    bytes += position;
  if (!token.deferred_positions.empty()) bytes.append(kSearchPositionSize, '\0');
  for (const std::string& position : token.deferred_positions) bytes += position;
  return absl::BytesToHexString(bytes);
}

bool was_listed(const EvaluatedCall& call, const PageToken& token) {
  return std::ranges::any_of(token.provisional_positions, [&](const std::string& position) {
    const ManifestId listed = decode_search_position(position);
    return std::ranges::any_of(call.legs, [&](const LegScope& leg) {
      return leg.id == listed.leg && leg.scope.contains(listed.start);
    });
  });
}

StatusOr<pb::SearchRequest> make_first_request(const SearchQuery& query, int mos_tenths,
                                               const PageToken& token) {
  pb::SearchRequest request;
  ASSIGN_OR_RETURN(*request.mutable_conditions(), make_search_conditions(query, mos_tenths));
  request.set_needs_keep_record(query.lists_only_kept);
  request.set_min_call_start(query.start_range.start);
  request.set_first_position(get_first_position_before(query.start_range.end));
  request.set_limit(std::clamp<size_t>(query.page_size, 1, kMaxPageSize));
  request.set_first_position(std::max(request.first_position(), token.next_position));
  return request;
}

// Returns the positions at which `call` can be listed, the best first. Until the seal, a replica knows only
// the starts of single legs. A node that missed the INVITE takes a later message for the start of its leg.
std::vector<ManifestId> list_call_positions(const EvaluatedCall& call) {
  if (call.is_final() || call.has_seal_record) return {{call.manifest.start(), call.legs[0].id}};
  const LegScope& first_leg = call.legs[call.search_leg_index];
  std::vector<ManifestId> positions = {{first_leg.start, first_leg.id}};
  for (const LegScope& leg : call.legs) {
    if (first_leg.is_start_missed && leg.start < first_leg.start) positions.push_back({leg.start, leg.id});
  }
  std::ranges::stable_sort(positions, {}, &ManifestId::start);
  return positions;
}

// Drops the positions of child legs, and of calls that were deleted, expired or revised. A result's key can
// follow all of `positions`. Sets the `missing_part` of `page` if a call is beyond a limit of a lookup.
Task<StatusOr<std::map<std::string, ResolvedCall>>> resolve_positions(
    const QuorumClient& quorum, ManifestReader& reader, const std::set<std::string>& positions,
    const SearchConditions& conditions, const SearchQuery& query, const PageToken& token, SearchPage& page) {
  std::vector<LegId> legs;
  for (const std::string& position : positions) legs.push_back(decode_search_position(position).leg);
  CO_ASSIGN_OR_RETURN(const std::vector<EvaluatedCall> calls, co_await reader.read_calls(std::move(legs)));
  std::map<std::string, ResolvedCall> summaries;
  for (const EvaluatedCall& call : calls) {
    if (absl::IsResourceExhausted(call.status)) {
      page.missing_part = {.message = "the results are incomplete, because " + get_message(call.status)};
      continue;
    }
    if (absl::IsUnavailable(call.status) && quorum.get_session_failures().shards != 0) continue;
    CO_RETURN_IF_ERROR(call.status);
    const std::vector<ManifestId> ids = list_call_positions(call);
    const auto is_found = [&](const ManifestId& id) {
      return positions.contains(encode_search_position(id));
    };
    if (std::ranges::none_of(ids, is_found) || !query.start_range.contains(ids.front().start) ||
        was_listed(call, token) ||
        (query.lists_only_kept && !call.manifest.keep_state().is_kept_directly()) ||
        !matches_conditions(join_terms(make_search_entry(call.manifest)), conditions) ||
        !matches_peer_attempts(call.manifest, query))
      continue;
    ResolvedCall& resolved = summaries[encode_search_position(ids.front())];
    resolved = {make_call_summary(call.manifest), call.search_leg_index != 0 || ids.size() > 1};
    resolved.summary.start = ids.front().start;
  }
  co_return summaries;
}

Task<StatusOr<SearchPage>> find_newest_calls(EventLoop& loop, QuorumClient& quorum, ManifestReader& reader,
                                             const SearchQuery& query, int mos_tenths) {
  CO_ASSIGN_OR_RETURN(PageToken token, parse_page_token(query.page_token));
  CO_ASSIGN_OR_RETURN(pb::SearchRequest request, make_first_request(query, mos_tenths, token));
  Timestamp deadline = kMaxTimestamp;
  SearchPage page;
  do {
    CO_ASSIGN_OR_RETURN(const pb::SearchResponse response, co_await quorum.search_calls(request));
    // The first request can have waited for a shard, which the later ones do not.
    deadline = std::min(deadline, loop.get_monotonic_time() + kPageTimeout);
    std::set<std::string> positions = std::exchange(token.deferred_positions, {});
    positions.insert(response.positions().begin(), response.positions().end());
    CO_ASSIGN_OR_RETURN(auto summaries, co_await resolve_positions(quorum, reader, positions,
                                                                   request.conditions(), query, token, page));
    std::string end = response.next_position();
    for (auto& [position, call] : summaries) {
      if (page.calls.size() >= request.limit() && (end.empty() || position < end)) end = position;
      if (!end.empty() && position >= end) {
        if (!call.is_position_provisional || std::ranges::count(response.positions(), position) != 0)
          continue;
        if (token.deferred_positions.size() < kMaxDeferredPositionCount) {
          token.deferred_positions.insert(position);
          continue;
        }
        // A call that the token has no space for is listed early, also if the page is full.
      }
      if (call.is_position_provisional) token.provisional_positions.push_back(position);
      page.calls.push_back(std::move(call.summary));
    }
    request.set_first_position(end);
  } while (!request.first_position().empty() && page.calls.size() < request.limit() &&
           loop.get_monotonic_time() < deadline);
  token.next_position = request.first_position();
  page.next_page_token = format_page_token(token);
  co_return page;
}

Task<StatusOr<SearchPage>> find_worst_calls(EventLoop& loop, QuorumClient& quorum, ManifestReader& reader,
                                            SearchQuery query) {
  // The page token starts with the two digits of its MOS.
  int mos_tenths = kMinWorstMosTenths;
  if (!query.page_token.empty() && (!absl::SimpleAtoi(query.page_token.substr(0, 2), &mos_tenths) ||
                                    mos_tenths < kMinWorstMosTenths || mos_tenths > kMaxWorstMosTenths))
    co_return make_token_error(query.page_token);
  query.page_token.erase(0, 2);
  const Timestamp deadline = loop.get_monotonic_time() + kWorstPageTimeout;
  SearchPage page;
  while (mos_tenths <= kMaxWorstMosTenths && query.page_size > 0 && loop.get_monotonic_time() < deadline) {
    CO_ASSIGN_OR_RETURN(SearchPage part, co_await find_newest_calls(loop, quorum, reader, query, mos_tenths));
    query.page_size -= std::min(query.page_size, part.calls.size());
    std::ranges::move(part.calls, std::back_inserter(page.calls));
    if (part.missing_part) page.missing_part = part.missing_part;
    query.page_token = part.next_page_token;
    if (!query.page_token.empty()) break;
    ++mos_tenths;
  }
  if (mos_tenths <= kMaxWorstMosTenths) page.next_page_token = std::to_string(mos_tenths) + query.page_token;
  co_return page;
}

MissingSearchPart describe_failures(const ShardFailures& failures) {
  MissingSearchPart part;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (failures.shards & get_shard_bit(shard)) part.shards.push_back(shard);
  }
  part.message =
      fmt::format("the results are incomplete, because {} of the {} index shards could not be searched: {}",
                  part.shards.size(), kShardCount, get_message(failures.error));
  return part;
}

}  // namespace

Task<StatusOr<SearchPage>> find_search_page(NodeContext& context, const QuorumClient& quorum,
                                            SearchQuery query) {
  QuorumClient session = quorum.start_session(kSuspectedNodeTimeout);
  ManifestReader reader(context, session);
  Task<StatusOr<SearchPage>> search = query.lists_worst_first
                                          ? find_worst_calls(context.loop, session, reader, query)
                                          : find_newest_calls(context.loop, session, reader, query, 0);
  CO_ASSIGN_OR_RETURN(SearchPage page, co_await search);
  if (const ShardFailures& failures = session.get_session_failures(); failures.shards != 0)
    page.missing_part = describe_failures(failures);
  co_return page;
}

}  // namespace callcap
