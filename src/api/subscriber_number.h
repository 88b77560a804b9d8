#pragma once

#include <set>

#include "index/index_client.h"

// A subscriber's `number` is as pb::Rule has it.
namespace callcap {

// Returns one whole number. `text` is as a user types or pastes it.
StatusOr<std::string> parse_subscriber_number(std::string_view text);

// Returns the forms that `number` has in `call`, each normalized and with its "+".
std::set<std::string> list_matching_parties(const pb::Manifest& call, std::string_view number);
// Returns those of `forms` that are different subscribers. A national form counts as its international one.
std::vector<std::string> list_distinct_numbers(const std::set<std::string>& forms);

// Replaces each form of `number` in `text`.
std::string erase_number(std::string_view text, std::string_view number);

// Returns the calls of `number`, newest first. Fails if part of the index is unavailable.
Task<StatusOr<SearchPage>> find_subscriber_calls(IndexClient& index, std::string number,
                                                 TimeRange start_range, std::string page_token,
                                                 size_t page_size);

}  // namespace callcap
