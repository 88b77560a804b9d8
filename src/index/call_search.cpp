#include "index/call_search.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "index/search_terms.h"

namespace callcap {
namespace {

constexpr size_t kMaxPageSize = 1000;
// No further request is started for a page after this long.
constexpr Duration kPageTimeout = kSecond;

StatusOr<pb::SearchRequest> make_first_request(const SearchQuery& query, int quality_class) {
  pb::SearchRequest request;
  ASSIGN_OR_RETURN(*request.mutable_conditions(), make_search_conditions(query, quality_class));
  request.set_min_call_start(query.start_range.start);
  request.set_first_position(get_first_position_before(query.start_range.end));
  request.set_limit(std::clamp<size_t>(query.page_size, 1, kMaxPageSize));
  if (query.page_token.empty()) return request;
  const std::string position = absl::HexStringToBytes(query.page_token);
  if (position.size() != kSearchPositionSize || absl::BytesToHexString(position) != query.page_token) {
    return absl::InvalidArgumentError(
        fmt::format("page token \"{}\" is not from a search result", query.page_token));
  }
  request.set_first_position(std::max(request.first_position(), position));
  return request;
}

// Drops the positions of child legs, and of calls that were deleted, expired or revised.
Task<StatusOr<std::map<std::string, CallSummary>>> resolve_positions(ManifestReader& reader,
                                                                     const pb::SearchResponse& response,
                                                                     const SearchConditions& conditions) {
  std::vector<LegId> legs;
  for (const std::string& position : response.positions())
    legs.push_back(decode_search_position(position).leg);
  CO_ASSIGN_OR_RETURN(const std::vector<EvaluatedCall> calls, co_await reader.read_calls(std::move(legs)));
  std::map<std::string, CallSummary> summaries;
  for (const EvaluatedCall& call : calls) {
    if (absl::IsResourceExhausted(call.status)) continue;
    CO_RETURN_IF_ERROR(call.status);
    // Until the seal, a replica knows only the starts of single legs.
    const bool has_search_entry = call.is_final() || call.has_seal_record;
    const size_t index = has_search_entry ? 0 : call.search_leg_index;
    const Timestamp start = has_search_entry ? call.manifest.start() : call.legs[index].start;
    const std::string position = encode_search_position({start, call.legs[index].id});
    if (std::binary_search(response.positions().begin(), response.positions().end(), position) &&
        matches_conditions(join_terms(make_search_entry(call.manifest)), conditions)) {
      summaries[position] = make_call_summary(call.manifest);
      summaries[position].start = start;
    }
  }
  co_return summaries;
}

Task<StatusOr<SearchPage>> find_newest_calls(EventLoop& loop, QuorumClient& quorum, ManifestReader& reader,
                                             const SearchQuery& query, int quality_class) {
  CO_ASSIGN_OR_RETURN(pb::SearchRequest request, make_first_request(query, quality_class));
  const Timestamp deadline = loop.get_monotonic_time() + kPageTimeout;
  SearchPage page;
  do {
    CO_ASSIGN_OR_RETURN(const pb::SearchResponse response, co_await quorum.search_calls(request));
    CO_ASSIGN_OR_RETURN(auto summaries, co_await resolve_positions(reader, response, request.conditions()));
    request.set_first_position(response.next_position());
    for (auto& [position, summary] : summaries) {
      if (page.calls.size() == request.limit()) {
        request.set_first_position(position);
        break;
      }
      page.calls.push_back(std::move(summary));
    }
  } while (!request.first_position().empty() && page.calls.size() < request.limit() &&
           loop.get_monotonic_time() < deadline);
  page.next_page_token = absl::BytesToHexString(request.first_position());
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
