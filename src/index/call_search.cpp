#include "index/call_search.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "index/search_terms.h"

namespace callcap {
namespace {

constexpr size_t kMaxPageSize = 1000;
// No further request is started for a page after this long.
constexpr Duration kPageTimeout = kSecond;

// Bounds the size of a page token.
constexpr size_t kMaxProvisionalPositionCount = 64;

// A page token is the next position, followed by the positions at which earlier pages listed a call whose
// root leg was not yet published. The root's position can be on a later page.
struct PageToken {
  std::string next_position;
  std::vector<std::string> provisional_positions;
};

struct ResolvedCall {
  CallSummary summary;
  bool is_position_provisional = false;
};

StatusOr<PageToken> parse_page_token(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(text);
  if (bytes.size() % kSearchPositionSize != 0 || absl::BytesToHexString(bytes) != text)
    return absl::InvalidArgumentError(fmt::format("page token \"{}\" is not from a search result", text));
  PageToken token{.next_position = bytes.substr(0, kSearchPositionSize)};
  for (size_t offset = kSearchPositionSize; offset < bytes.size(); offset += kSearchPositionSize)
    token.provisional_positions.push_back(bytes.substr(offset, kSearchPositionSize));
  return token;
}

std::string format_page_token(const PageToken& token) {
  if (token.next_position.empty()) return "";
  const std::span positions(token.provisional_positions);
  std::string bytes = token.next_position;
  for (const std::string& position : positions.last(std::min(positions.size(), kMaxProvisionalPositionCount)))
    bytes += position;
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

StatusOr<pb::SearchRequest> make_first_request(const SearchQuery& query, int quality_class,
                                               const PageToken& token) {
  pb::SearchRequest request;
  ASSIGN_OR_RETURN(*request.mutable_conditions(), make_search_conditions(query, quality_class));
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

// Drops the positions of child legs, and of calls that were deleted, expired or revised.
Task<StatusOr<std::map<std::string, ResolvedCall>>> resolve_positions(ManifestReader& reader,
                                                                      const pb::SearchResponse& response,
                                                                      const SearchConditions& conditions,
                                                                      TimeRange start_range,
                                                                      const PageToken& token) {
  std::vector<LegId> legs;
  for (const std::string& position : response.positions())
    legs.push_back(decode_search_position(position).leg);
  CO_ASSIGN_OR_RETURN(const std::vector<EvaluatedCall> calls, co_await reader.read_calls(std::move(legs)));
  std::map<std::string, ResolvedCall> summaries;
  for (const EvaluatedCall& call : calls) {
    if (absl::IsResourceExhausted(call.status)) continue;
    CO_RETURN_IF_ERROR(call.status);
    const std::vector<ManifestId> positions = list_call_positions(call);
    const auto listed = std::ranges::find_if(positions, [&](const ManifestId& id) {
      return std::binary_search(response.positions().begin(), response.positions().end(),
                                encode_search_position(id));
    });
    if (listed == positions.end() || was_listed(call, token) ||
        !matches_conditions(join_terms(make_search_entry(call.manifest)), conditions))
      continue;
    const Timestamp start = positions.size() > 1 ? call.manifest.start() : listed->start;
    if (listed != positions.begin() && !start_range.contains(start)) continue;
    ResolvedCall& resolved = summaries[encode_search_position(*listed)];
    resolved = {make_call_summary(call.manifest), call.search_leg_index != 0 || positions.size() > 1};
    resolved.summary.start = start;
  }
  co_return summaries;
}

Task<StatusOr<SearchPage>> find_newest_calls(EventLoop& loop, QuorumClient& quorum, ManifestReader& reader,
                                             const SearchQuery& query, int quality_class) {
  CO_ASSIGN_OR_RETURN(PageToken token, parse_page_token(query.page_token));
  CO_ASSIGN_OR_RETURN(pb::SearchRequest request, make_first_request(query, quality_class, token));
  const Timestamp deadline = loop.get_monotonic_time() + kPageTimeout;
  SearchPage page;
  do {
    CO_ASSIGN_OR_RETURN(const pb::SearchResponse response, co_await quorum.search_calls(request));
    CO_ASSIGN_OR_RETURN(auto summaries, co_await resolve_positions(reader, response, request.conditions(),
                                                                   query.start_range, token));
    request.set_first_position(response.next_position());
    for (auto& [position, call] : summaries) {
      if (page.calls.size() == request.limit()) {
        request.set_first_position(position);
        break;
      }
      if (call.is_position_provisional) token.provisional_positions.push_back(position);
      page.calls.push_back(std::move(call.summary));
    }
  } while (!request.first_position().empty() && page.calls.size() < request.limit() &&
           loop.get_monotonic_time() < deadline);
  token.next_position = request.first_position();
  page.next_page_token = format_page_token(token);
  co_return page;
}

}  // namespace

Task<StatusOr<SearchPage>> find_search_page(EventLoop& loop, QuorumClient& quorum, ManifestReader& reader,
                                            SearchQuery query) {
  if (!query.lists_worst_first) co_return co_await find_newest_calls(loop, quorum, reader, query, 0);
  // The page token starts with the digit of its quality class.
  int quality_class = query.page_token.empty() ? 0 : query.page_token[0] - '0';
  query.page_token.erase(0, 1);
  SearchPage page;
  while (quality_class < kQualityClassCount && query.page_size > 0) {
    CO_ASSIGN_OR_RETURN(SearchPage part,
                        co_await find_newest_calls(loop, quorum, reader, query, quality_class));
    query.page_size -= part.calls.size();
    std::ranges::move(part.calls, std::back_inserter(page.calls));
    query.page_token = part.next_page_token;
    if (!query.page_token.empty()) break;
    ++quality_class;
  }
  if (quality_class < kQualityClassCount)
    page.next_page_token = std::to_string(quality_class) + query.page_token;
  co_return page;
}

}  // namespace callcap
