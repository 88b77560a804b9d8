#include "api/subscriber_number.h"

#include <gmock/gmock.h>

#include <random>

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(SubscriberNumberTest, EveryWholeFormOfTheNumberIsErasedFromText) {
  const auto erase = [](std::string_view text) { return erase_number(text, "+442079460000"); };
  for (const char* form : {"+442079460000", "0044 20 7946 0000", "020-7946-0000", "+44 (0)20 7946 0000",
                           "Tel. 020 7946 0000 x204", "Al <sip:+442079460000@example.com>", "+442079460000*"})
    EXPECT_EQ(erase(std::string("from=") + form + " page_size=50"), "from=[erased] page_size=50") << form;
  EXPECT_EQ(erase("call_id=7-442079460000-1@example.com"), "call_id=7-[erased]-1@example.com");
  EXPECT_EQ(erase("header=X-Customer=+44 20 7946 0000 to=1001"), "header=X-Customer=[erased] to=1001");
  for (const char* text : {"to=+12079460000", "to=+442079460001 since=2027-01-05", "to=7946 0000",
                           "to=+4420794600001", "20270110T053844Z-123456-0a1b"})
    EXPECT_EQ(erase(text), text);
}

TEST(SubscriberNumberTest, PartOfANumberOrAWordErasesNothing) {
  for (const char* number :
       {"+1415555", "+1415555013", "1415555013", "5550131", "4155550131", "20270110", "admin"}) {
    for (const char* text : {"from=+14155550131", "call_id=+14155550131@example.com", "support scope=admin",
                             "admin", "20270110T053844Z-123456-0a1b kept", "since=2027-01-10"})
      EXPECT_EQ(erase_number(text, number), text) << number;
  }
}

TEST(SubscriberNumberTest, ShortNumberOrNameIsErasedOnlyAsAParty) {
  EXPECT_EQ(erase_number("to=1001 from=10012 id=a1001b page_size=1001", "1001"),
            "to=[erased] from=10012 id=a1001b page_size=1001");
  EXPECT_EQ(erase_number("to=sip:Alice@example.com from=malice", "alice"), "to=[erased] from=malice");
}

TEST(SubscriberNumberTest, MistypedNumberIsRefused) {
  for (const char* text :
       {"+1 415 555 O131", "+1415555O131", "415555O131", "415 555 013l", "O20 7946 0000", "+44 20 7946 000 O",
        "+44 20 7946 \u041e000", "+1 415 555 013", "+1 415 555 01311", "+44 20 7946 0000 x204",
        "020 7946 0000, 204", "+0 20 7946 0000", "+44 2079460000 2079460001"})
    EXPECT_THAT(parse_subscriber_number(text).status().ToString(), HasSubstr("correct it")) << text;
}

TEST(SubscriberNumberTest, PastedNumberOrNameIsAccepted) {
  for (const char* text :
       {"Tel. +44 (0)20 7946 0000", "+44 020 7946 0000 (mobile)", "011 44 20 7946 0000",
        "Phone: 0044 20 7946 0000", "tel:+44-20-7946-0000;npdi", "%2B442079460000",
        "\"Line 2\" <sip:+442079460000@198.18.0.1:5060>", "+442079460000@host1.example.com"})
    EXPECT_EQ(parse_subscriber_number(text).value_or(""), "+442079460000") << text;
  for (const auto& [text, expected] : {std::pair("Alice2@example.com", "alice2"),
                                       {"sip:o1234567@pbx", "o1234567"},
                                       {"sip:+15550100@pbx", "+15550100"},
                                       {"1001", "1001"},
                                       {"007", "007"}})
    EXPECT_EQ(parse_subscriber_number(text).value_or(""), expected);
}

// Each subscriber's number is a suffix of the next one's, or has the same national part.
TEST(SubscriberNumberTest, NoSpellingOfOneSubscriberSelectsAnother) {
  struct Subscriber {
    std::string code;
    std::string national;
  };
  std::mt19937 random(1);
  const auto draw_spelling = [&](const Subscriber& subscriber, bool is_typed) {
    const std::array prefixes = {"+", "00", "011", "%2B"};
    std::string text = prefixes[random() % prefixes.size()] + subscriber.code;
    if (is_typed && subscriber.code != "1" && subscriber.code != "7" && random() % 3 == 0) text += " (0)";
    for (const char digit : subscriber.national) {
      if (random() % 5 == 0) text += is_typed ? " " : "-";
      text += digit;
    }
    return is_typed && random() % 4 == 0 ? "Phone: " + text : text;
  };
  for (int round = 0; round < 500; ++round) {
    const std::string digits = std::to_string(20'000'000 + random() % 80'000'000);
    const std::string code = std::array{"32", "33", "44", "45", "47", "65"}[random() % 6];
    const std::vector<Subscriber> subscribers = {
        {code, digits},        {"1", code + digits}, {"7", code + digits},       {"86", "1" + code + digits},
        {"49", code + digits}, {"420", digits},      {"49", "1" + code + digits}};
    for (const Subscriber& named : subscribers) {
      const std::string typed = draw_spelling(named, true);
      const std::string number = parse_subscriber_number(typed).value_or("");
      ASSERT_EQ(number, "+" + named.code + named.national) << typed;
      for (const std::string& form : {named.national, "0" + named.national, named.code + named.national})
        ASSERT_TRUE(is_whole_form(make_subscriber_number(form), number)) << form << ' ' << number;
      ASSERT_FALSE(is_whole_form(digits.substr(1), number)) << number;
      for (const Subscriber& other : subscribers) {
        const bool is_same = &named == &other;
        const std::string stored = draw_spelling(other, false);
        SCOPED_TRACE(typed + ", " + stored);
        const std::set<std::string> parties = list_parties(CallSummary{.from_number = stored});
        ASSERT_EQ(match_parties(number, parties),
                  is_same ? SubscriberMatch::kEqual : SubscriberMatch::kDifferent);
        const std::string subject = "to=" + draw_spelling(other, true);
        ASSERT_EQ(erase_number(subject, number), is_same ? "to=[erased]" : subject);
        // Without its "+", another number is either different or a form of both, which an erasure looks for.
        const std::string bare = other.code + other.national;
        ASSERT_EQ(compare_subscribers(number, bare), compare_subscribers(bare, number));
        if (!is_same && bare != named.national) ASSERT_FALSE(is_whole_form(bare, number));
      }
    }
  }
}

TEST(SubscriberNumberTest, NationalAndPrefixedFormsAreNoFurtherSubscribers) {
  EXPECT_THAT(list_distinct_numbers({"+442079460000", "02079460000", "442079460000", "9901442079460000"}),
              ElementsAre("+442079460000"));
  EXPECT_THAT(list_distinct_numbers({"+442079460000", "12079460000", "2079460000"}),
              ElementsAre("+442079460000", "12079460000"));
}

}  // namespace
}  // namespace callcap
