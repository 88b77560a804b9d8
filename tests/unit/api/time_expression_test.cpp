#include "api/time_expression.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

// Friday, 2027-01-15, at 09:00 in the zone.
constexpr Timestamp kNow = 1'800'000'000 * kSecond;
const absl::TimeZone kZone = absl::FixedTimeZone(3600);

TEST(TimeExpression, ParsesDaysInTheGivenZone) {
  for (const auto& [text, expected_start] :
       std::map<std::string, std::string>{{"today", "2027-01-14T23"},
                                          {"Yesterday", "2027-01-13T23"},
                                          {" Last  Tuesday ", "2027-01-11T23"},
                                          {"8 Jan", "2027-01-07T23"},
                                          {"Fri, 8 Jan 2027", "2027-01-07T23"},
                                          {"8th of January", "2027-01-07T23"},
                                          {"Thursday 7 Jan", "2027-01-06T23"},
                                          {"Jan 8", "2027-01-07T23"},
                                          {"January 8th, 2026", "2026-01-07T23"},
                                          {"24 December", "2026-12-23T23"},
                                          {"tue", "2027-01-11T23"},
                                          {"friday", "2027-01-14T23"},
                                          {"last friday", "2027-01-07T23"},
                                          {"2027-01-05", "2027-01-04T23"}}) {
    const TimeRange range = parse_time_expression(text, kNow, kZone).value();
    EXPECT_EQ(format_time(range.start), expected_start + ":00:00.000000Z") << text;
    EXPECT_EQ(range.end - range.start, kDay) << text;
  }
}

TEST(TimeExpression, TakesAnAgeInDaysAsADay) {
  EXPECT_EQ(resolve_time_filter({.on = "2 days ago"}, kNow, kZone).value(),
            parse_time_expression("wednesday", kNow, kZone).value());
  EXPECT_FALSE(resolve_time_filter({.on = "2 hours ago"}, kNow, kZone).ok());
}

TEST(TimeExpression, ParsesInstants) {
  for (const auto& [text, expected] :
       std::map<std::string, std::string>{{"now", "15T08:00:00.0"},
                                          {"90m", "15T06:30:00.0"},
                                          {"-1h", "15T07:00:00.0"},
                                          {"2 hours ago", "15T06:00:00.0"},
                                          {"1 week ago", "08T08:00:00.0"},
                                          {"8 Jan 14:30", "08T13:30:00.0"},
                                          {"8:30", "15T07:30:00.0"},
                                          {"last tuesday 14:30:15", "12T13:30:15.0"},
                                          {"2027-01-05 14:30", "05T13:30:00.0"},
                                          {"2027-01-05T14:30-05:00", "05T19:30:00.0"},
                                          {"2027-01-05 14:30:00 +0200", "05T12:30:00.0"},
                                          {"2027-01-05 14:30:00 UTC", "05T14:30:00.0"},
                                          {"2027-01-05T14:30:00.500000Z", "05T14:30:00.5"}}) {
    const StatusOr<TimeRange> range = parse_time_expression(text, kNow, kZone);
    ASSERT_TRUE(range.ok()) << text;
    EXPECT_EQ(format_time(range->start), "2027-01-" + expected + "00000Z") << text;
    EXPECT_TRUE(range->is_empty()) << text;
  }
}

TEST(TimeExpression, NamesAnInvalidValue) {
  for (const char* text : {"soon", "2027-02-30", "25:00", "12", "3 months", "01/05/2027", "08-01-27",
                           "27-01-08 14:30", "last"}) {
    EXPECT_THAT(get_message(parse_time_expression(text, kNow, kZone).status()), testing::HasSubstr(text));
  }
}

TEST(TimeExpression, FollowsDaylightSavingTime) {
  const TimeRange day =
      parse_time_expression("2027-03-28", kNow, load_time_zone("Europe/Berlin", kZone).value()).value();
  EXPECT_EQ(day.end - day.start, 23 * kHour);
  for (const char* name : {"Mars/Olympus", "../zoneinfo/UTC", "/usr/share/zoneinfo/UTC"})
    EXPECT_FALSE(load_time_zone(name, kZone).ok());
}

TEST(TimeExpression, AcceptsOneSpellingOfEachZone) {
  for (const char* name : {"Europe//Berlin", "Europe/./Berlin", "Europe/Berlin/", "Fixed/UTC+01:00:00"})
    EXPECT_FALSE(load_time_zone(name, kZone).ok()) << name;
}

TEST(TimeFilter, IncludesTheWholeLastDayAndRejectsContradictions) {
  EXPECT_EQ(resolve_time_filter({"tuesday", "tuesday"}, kNow, kZone).value(),
            resolve_time_filter({.on = "tuesday"}, kNow, kZone).value());
  EXPECT_EQ(resolve_time_filter({}, kNow, kZone).value(), (TimeRange{0, kMaxTimestamp}));
  for (const TimeFilter& filter : {TimeFilter{"now", "1h"}, {"1h", "", "today"}, {.on = "14:30"}}) {
    EXPECT_FALSE(resolve_time_filter(filter, kNow, kZone).ok());
  }
}

}  // namespace
}  // namespace callcap
