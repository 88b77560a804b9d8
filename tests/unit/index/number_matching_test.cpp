#include "base/number_matching.h"

#include <gmock/gmock.h>

#include "index/number_query.h"
#include "index/search_terms.h"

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

bool is_found(const std::string& query, const std::string& stored) {
  pb::Record record;
  record.mutable_leg_state()->set_to_number(stored);
  const auto conditions = make_search_conditions({.to_number = query}, 0);
  return conditions.ok() && matches_conditions(join_terms(make_search_entry(record)), *conditions);
}

TEST(NumberMatching, FindsAStoredNumberWithAndWithoutItsSuffix) {
  for (const std::string suffix : {"p123", "W1%23", ",,123#", "%2C123", "%3Bcpc%3Dordinary", "p1%3Bnpdi"}) {
    EXPECT_TRUE(is_found("+15557770012", "15557770012" + suffix)) << suffix;
    EXPECT_TRUE(is_found("15557770012" + suffix, "15557770012" + suffix)) << suffix;
  }
  EXPECT_FALSE(is_found("hel", "help1"));
  EXPECT_FALSE(is_found("100", "100west"));
}

TEST(NumberMatching, AcceptsFullWidthDigitsAndALabelBeforeThePlusSign) {
  EXPECT_TRUE(is_found("\uff15\uff15\uff15\uff70\uff10\uff11\uff19\uff12", "+15555550192"));
  EXPECT_TRUE(is_found("\u0442\u0435\u043b. +15555550192", "+15555550192"));
  EXPECT_TRUE(is_found("Phone: +1 555 555 0192", "+15555550192"));
  EXPECT_FALSE(is_found("sales+5550192", "5550192"));
}

TEST(NumberMatching, IgnoresTheLabelAndTheHostOfAPastedNumber) {
  for (const char* text : {"13125550007@example.test", "Phone:+13125550007", "Phone: (312) 555-0007",
                           "Phone\t+13125550007", "Phone\u00a0+13125550007"})
    EXPECT_TRUE(is_found(text, "+13125550007")) << text;
  EXPECT_TRUE(is_found("alice@home", "alice%40home"));
  EXPECT_FALSE(parse_number_query("fe::1").ok());
}

TEST(NumberMatching, IgnoresTheDomainOfAUserName) {
  for (const char* text : {"alice.smith@example.test", "alice.smith@198.18.0.1:5060",
                           "alice.smith@[2001:db8::1]", "To: alice.smith@example.test;transport=tcp"})
    EXPECT_TRUE(is_found(text, "alice.smith")) << text;
  EXPECT_FALSE(is_found("alice.smith@example.test", "alice"));
  EXPECT_EQ(remove_number_suffix("alice.smith%40example.test"), "alice.smith");
  EXPECT_TRUE(is_found("alice%40example.test", "alice%40example.test"));
}

TEST(NumberMatching, IgnoresTheTextAroundANumber) {
  for (const char* text :
       {"Tel. 030 12345678", "Tel.03012345678", "Mobile 030/12345678", "030 12345678 x204", "03012345678x204",
        "+49 30 12345678 ext. 204", "030-12345678 (mobile)", "03012345678(mobile)", "030 12345678 (2nd line)",
        "Line 2: 030 12345678", "030 12345678, Dr. M\u00fcller", "\u0442\u0435\u043b 030 12345678",
        "Tel. +49 30 1234*"}) {
    EXPECT_TRUE(is_found(text, "+493012345678")) << text;
    EXPECT_FALSE(is_found(text, "+493012355678")) << text;
  }
  EXPECT_TRUE(is_found("Ext. 204", "204"));
  EXPECT_TRUE(is_found("03012345678x204", "03012345678x204"));
  EXPECT_TRUE(is_found("Room 1234567", "room%201234567"));
  EXPECT_FALSE(is_found("trunk-12345678", "+493012345678"));
  EXPECT_THAT(parse_number_query("Tel. 030 1234567 Fax 030 7654321").status().ToString(),
              HasSubstr("has several numbers"));
}

TEST(NumberMatching, IgnoresATrunkPrefixAfterTheCountryCode) {
  for (const char* text : {"+44 020 7946 0123", "+4402079460123", "0044 020 7946 0123", "+44 020*"}) {
    for (const char* stored : {"+442079460123", "+4402079460123"})
      EXPECT_TRUE(is_found(text, stored)) << text << ' ' << stored;
  }
  EXPECT_TRUE(is_found("+353 01 234 5678", "+35312345678"));
  EXPECT_TRUE(is_found("+39 06 1234567", "+39061234567"));
  EXPECT_FALSE(is_found("+39 03*", "+393471234567"));
  EXPECT_FALSE(is_found("+420 212*", "+42212345678"));
}

TEST(NumberMatching, FindsFeatureCodesAndAUserAtAHostWithoutADomain) {
  for (const char* code : {"*97", "**201", "*21*03012345678#", "#31*5", "*672025550134"})
    EXPECT_TRUE(is_found(code, code)) << code;
  EXPECT_FALSE(is_found("*97", "1097"));
  for (const char* text : {"alice@pbx", "alice@pbx:5060"}) EXPECT_TRUE(is_found(text, "alice")) << text;
}

TEST(NumberMatching, ComparesLettersOutsideAscii) {
  EXPECT_FALSE(is_found("m\u00f6ller", "m\u00fcller"));
  EXPECT_FALSE(is_found("mc3bcller", "m\u00fcller"));
  EXPECT_TRUE(is_found("M\u00fcller", "m%C3%BCller"));
  EXPECT_TRUE(is_found("m\xfcller", "m%FCller"));
  EXPECT_TRUE(is_found("\u0438*", "\u0438\u0432"));
  EXPECT_TRUE(is_found("\u202a\uff0b44\u3000\uff0820\uff099873\u22127214\u202c", "+442098737214"));
}

}  // namespace
}  // namespace callcap
