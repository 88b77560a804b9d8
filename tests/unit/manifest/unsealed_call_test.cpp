#include <gtest/gtest.h>

#include "manifest/manifest.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

TEST(UnsealedCall, ByeOfAReplacedDialogIsNoEndReason) {
  const TestLeg first{"a@host", kDay}, replacement{"b@host", kDay + 20 * kSecond};
  std::vector<pb::Record> records = {first.make_state("proxy", kDay + kSecond, kDay + 21 * kSecond),
                                     replacement.make_state("proxy", replacement.start),
                                     replacement.make_link(pb::LinkRecord::PARENT, first)};
  records.back().mutable_link()->set_evidence("replaces");
  const auto get_end_reason = [](const std::vector<const pb::Record*>& selected_records) {
    const Call call = assemble_calls(selected_records).at(0);
    const CoverageTable coverage;
    return build_manifest(call, find_call_end(call, coverage), coverage, /*sealed_at=*/0, kDay + kMinute)
        .end_reason();
  };
  EXPECT_EQ(get_end_reason({&records[0]}), "bye");
  EXPECT_EQ(get_end_reason({&records[0], &records[1], &records[2]}), "");
}

}  // namespace
}  // namespace callcap
