#include "index/search_terms.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

bool is_found(const pb::SearchEntry& entry, const std::string& number) {
  const SearchConditions conditions = make_search_conditions({.from_number = number}, 0).value();
  const auto has_key = [&](const KeyTerm& key) {
    return std::ranges::any_of(list_key_terms(entry), [&](const std::string& term) {
      return key.is_prefix ? term.starts_with(key.term) : term == key.term;
    });
  };
  return std::ranges::any_of(list_candidate_keys(conditions), has_key) &&
         matches_conditions(join_terms(entry), conditions);
}

pb::SearchEntry make_entry(const std::string& from_number) {
  pb::Record record;
  record.mutable_leg_state()->set_from_number(from_number);
  return make_search_entry(record);
}

TEST(SearchTerms, PercentEscapesEqualTheirCharacters) {
  for (const auto& [stored, query] : {std::pair("%2B15550003333", "+1 555 000 3333"),
                                      {"%2b15550003333", "+1555000333*"},
                                      {"7701%2315550004444", "7701#1555*"},
                                      {"+15550005555", "%2B15550005555"},
                                      {"%2A97", "97"},
                                      {"m%FCller", "m\xfcller"},
                                      {"m%C3%BCller", "m\u00fcller"}})
    EXPECT_TRUE(is_found(make_entry(stored), query)) << stored << ' ' << query;
  EXPECT_FALSE(is_found(make_entry("%2B15550003333"), "+1 556 000 3333"));
}

TEST(SearchTerms, FindsAnEscapedPlusThatRelease030Indexed) {
  pb::SearchEntry entry;
  entry.add_terms("f2b15550003333");
  for (const char* query : {"%2B15550003333", "+1 555 000 3333", "+1555*"})
    EXPECT_TRUE(is_found(entry, query)) << query;
}

}  // namespace
}  // namespace callcap
