#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "api/call_record_format.h"
#include "api/statistics_json.h"
#include "api/statistics_metrics.h"

namespace callcap {
namespace {

using testing::HasSubstr;
using testing::Not;

pb::Figures make_figures(Sum sum, int64_t value) {
  pb::Figures figures;
  figures.mutable_sums()->Resize(static_cast<int>(sum) + 1, 0);
  figures.set_sums(static_cast<int>(sum), value);
  return figures;
}

TEST(CallRecordFormatTest, TextFromPacketsStaysTextInASpreadsheet) {
  for (const auto& [text, cell] :
       std::map<std::string, std::string>{{"=1+1", R"("'=1+1")"},
                                          {"@SUM(A1)", R"x("'@SUM(A1)")x"},
                                          {"+12025550101", R"("'+12025550101")"},
                                          {"00442079460000", R"("'00442079460000")"},
                                          {"\t=1\r\n", R"("\x09=1\x0d\x0a")"},
                                          {R"(a",=1)", R"("a"",=1")"}}) {
    ExportedCall call;
    call.record.set_from_number(text);
    EXPECT_THAT(format_csv_records({&call, 1}), HasSubstr(',' + cell + ','));
  }
}

TEST(StatisticsJsonTest, SheddingAndOutagesMakeTheirIntervalsIncomplete) {
  Statistics statistics;
  for (int minute = 0; minute < 5; ++minute)
    statistics.rollups[{kDay + minute * kMinute, "198.18.0.1"}] = make_figures(Sum::kAttemptCount, 1);
  statistics.totals[{kDay}] = make_figures(Sum::kShedCount, 3);
  NodeCoverage node{.node = "gw1", .covered_until = kDay + 4 * kMinute};
  node.outages.emplace_back().mutable_range()->set_start(kDay + 2 * kMinute);
  node.outages[0].mutable_range()->set_end(kDay + 2 * kMinute + kSecond);
  const auto json =
      make_statistics_json({Dimension::kPeers, {kDay, 2 * kDay}, kMinute}, statistics, {node}, 2 * kDay);
  std::vector<bool> flags;
  for (const auto& row : json["rows"]) flags.push_back(row["is_incomplete"]);
  EXPECT_THAT(flags, testing::ElementsAre(true, false, true, false, true));
  EXPECT_EQ(json["incomplete"][0]["message"], "3 calls were shed");
}

TEST(StatisticsJsonTest, TimeThatARunningSnifferHasNotPublishedIsIncomplete) {
  const NodeCoverage node{.node = "gw1", .covered_until = kDay + 4 * kSecond};
  const auto json =
      make_statistics_json({Dimension::kPeers, {kDay, 2 * kDay}, kSecond}, {}, {node}, kDay + 10 * kSecond);
  ASSERT_EQ(json["incomplete"].size(), 1u);
  EXPECT_EQ(json["incomplete"][0]["reason"], "not_yet_sealed");
  EXPECT_EQ(json["incomplete"][0]["start"], format_time(node.covered_until));
}

TEST(StatisticsMetricsTest, OnlyTheBusiestPeersHaveLabels) {
  Rollups rollups;
  for (int index = 1; index <= 5; ++index)
    rollups[{0, "198.18.0." + std::to_string(index)}] = make_figures(Sum::kAttemptCount, index);
  const std::string text = format_statistics_metrics("peer", rollups, 2);
  EXPECT_THAT(text, HasSubstr("callcap_peer_attempts{peer=\"198.18.0.4\",direction=\"inbound\"} 4\n"));
  EXPECT_THAT(text, HasSubstr("callcap_peer_attempts{peer=\"other\",direction=\"inbound\"} 6\n"));
  EXPECT_THAT(text, Not(HasSubstr("198.18.0.3")));
  EXPECT_THAT(text, Not(HasSubstr("callcap_peer_mean_mos{")));
}

}  // namespace
}  // namespace callcap
