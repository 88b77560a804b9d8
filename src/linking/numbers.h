#pragma once

#include <string>

// Compares the user parts of SIP URIs.
namespace callcap::linking {

// True if a search for one of the numbers finds the other.
bool are_equal_numbers(std::string_view left, std::string_view right);
// True for a word such as "anonymous", which unrelated callers share.
bool is_withheld_number(std::string_view number);
// Returns a text that is the same for equal numbers, and for few others.
std::string get_number_suffix(std::string_view number);

}  // namespace callcap::linking
