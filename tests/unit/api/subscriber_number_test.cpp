#include "api/subscriber_number.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

using testing::ElementsAre;

TEST(SubscriberNumberTest, EveryFormOfTheNumberIsErasedFromText) {
  const auto erase = [](std::string_view text) { return erase_number(text, "+442079460000"); };
  for (const char* form :
       {"+442079460000", "0044 20 7946 0000", "020-7946-0000", "+44 (0)20 7946 0000", "7946 0000"})
    EXPECT_EQ(erase(std::string("from=") + form + " page_size=50"), "from=[erased] page_size=50") << form;
  EXPECT_EQ(erase("call_id=7-442079460000-1@example.com"), "call_id=[erased]@example.com");
  for (const char* text :
       {"to=+12079460000", "to=+442079460001 since=2027-01-05", "20270110T053844Z-123456-0a1b"})
    EXPECT_EQ(erase(text), text);
}

TEST(SubscriberNumberTest, ShortNumberOrNameIsErasedOnlyAsAWord) {
  EXPECT_EQ(erase_number("to=1001 from=10012 id=a1001b", "1001"), "to=[erased] from=10012 id=a1001b");
  EXPECT_EQ(erase_number("to=sip:Alice@example.com from=malice", "alice"),
            "to=sip:[erased]@example.com from=malice");
}

TEST(SubscriberNumberTest, NationalAndPrefixedFormsAreNoFurtherSubscribers) {
  EXPECT_THAT(list_distinct_numbers({"+442079460000", "02079460000", "442079460000", "9901442079460000"}),
              ElementsAre("+442079460000"));
  EXPECT_THAT(list_distinct_numbers({"+442079460000", "12079460000", "2079460000"}),
              ElementsAre("+442079460000", "12079460000"));
}

}  // namespace
}  // namespace callcap
