#include "index/number_matching.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace callcap {
namespace {

using testing::HasSubstr;

TEST(NumberMatching, MatchesEachWrittenFormWithEachStoredForm) {
  for (const char* text : {"+44 (020) 9873 7214", "(020) 9873-7214", "(+44) 20 9873 7214",
                           "0044(0)2098737214", "020.9873.7214", "+44\u00a020\u20119873\u20117214"}) {
    const NumberQuery query = parse_number_query(text).value();
    for (const char* stored : {"+442098737214", "02098737214", "00442098737214", "7701442098737214"})
      EXPECT_TRUE(is_same_number(query.number, query.is_international, normalize_number(stored)))
          << text << ' ' << stored;
  }
}

TEST(NumberMatching, RefusesAnAddressAndAnInnerWildcard) {
  for (const char* text :
       {"198.18.0.1", "198.18.0.1:5060", "198.18.0.0/24", "198.18.0.1*", "[2001:db8::1]:5060"})
    EXPECT_THAT(parse_number_query(text).status().ToString(), HasSubstr("is an IP address")) << text;
  for (const char* text : {"*7214", "*7214*", "44*7214"})
    EXPECT_THAT(parse_number_query(text).status().ToString(), HasSubstr("has a * before its end")) << text;
}

TEST(NumberMatching, IgnoresTheParametersOfAQuery) {
  EXPECT_EQ(parse_number_query("+15557770004;npdi;rn=1555").value().number, "15557770004");
}

// README.md describes the known issues of the next two tests.
TEST(NumberMatching, KnownIssueSuffixOfAStoredNumberHidesIt) {
  for (const char* stored : {"15557770012p123", "15557770012%3Bcpc%3Dordinary"}) {
    const bool is_match = is_same_number("15557770012", /*is_international=*/true, normalize_number(stored));
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_match), "is_match");
  }
}

TEST(NumberMatching, KnownIssueLettersOutsideAsciiAreIgnored) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(normalize_number("m\u00f6ller"), normalize_number("m\u00fcller")),
                          "mller");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(parse_number_query("\u0438\u0432").ok()), "parse_number_query");
}

}  // namespace
}  // namespace callcap
