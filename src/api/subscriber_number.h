#pragma once

#include <set>

#include "base/subscriber_identity.h"
#include "index/index_client.h"

// A `number` is a subscriber number, as base/subscriber_identity.h defines it.
namespace callcap {

// Returns one whole number, and refuses `text` if it looks mistyped. `text` is as a user types or pastes it.
StatusOr<std::string> parse_subscriber_number(std::string_view text);

// Returns the numbers of all callers and callees.
std::set<std::string> list_parties(const pb::Manifest& call);
// Returns those of the first caller and callee.
std::set<std::string> list_parties(const CallSummary& call);
// Returns the closest match of `number` among `parties`.
SubscriberMatch match_parties(std::string_view number, const std::set<std::string>& parties);

// Returns those of `forms` that are different subscribers. A national form counts as its international one.
std::vector<std::string> list_distinct_numbers(const std::set<std::string>& forms);

// True if `party` is `number` or a whole form of it. A `number` without a country code names none with one.
bool is_whole_form(std::string_view party, std::string_view number);

// Replaces each whole form of `number` in the fields of an audit entry's `subject` that can hold a number.
std::string erase_number(std::string_view subject, std::string_view number);

// Returns the calls with a party that resembles `number`, newest first. Fails if part of the index is
// unavailable.
Task<StatusOr<SearchPage>> find_subscriber_calls(IndexClient& index, std::string number,
                                                 TimeRange start_range, std::string page_token,
                                                 size_t page_size);

// Returns the parties of all calls that resemble `number`, or DeadlineExceeded at the monotonic `deadline`.
Task<StatusOr<std::set<std::string>>> find_similar_numbers(EventLoop& loop, IndexClient& index,
                                                           std::string number, Timestamp deadline);

}  // namespace callcap
