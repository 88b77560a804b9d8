#include "protocol/pasted_text.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

TEST(PastedTextTest, RemovesHeaderNameFromCallId) {
  for (const char* pasted :
       {"a@b", "\t a@b\r\n", " Call-ID:  a@b\r", "CALL-ID: a@b", "Call-ID:a@b", "Call-ID : a@b", "i: a@b"})
    EXPECT_EQ(parse_pasted_call_id(pasted), "a@b") << pasted;
  EXPECT_EQ(parse_pasted_call_id("i:a@b"), "i:a@b");
}

TEST(PastedTextTest, TakesNumberFromUri) {
  for (const char* pasted : {"+1202", "tel:+1202", "sip:+1202@example.com;user=phone",
                             "sips:+1202;npdi@example.com", "From: \"A\" <sip:+1202@example.com>;tag=1"})
    EXPECT_EQ(parse_pasted_number(pasted), "+1202") << pasted;
  for (const char* pasted : {"", "+1 (202)*", "alice"}) EXPECT_EQ(parse_pasted_number(pasted), pasted);
}

}  // namespace
}  // namespace callcap
