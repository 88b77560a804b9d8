#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

class PrefetchTest : public ApiTest {
 protected:
  // Returns the action and subject of each audit entry, newest first.
  std::vector<std::string> list_audit_entries() {
    std::vector<std::string> lines;
    const Json log = request_json("/v1/audit");
    for (const Json& entry : log["entries"])
      lines.push_back(entry.value("action", "") + ' ' + entry.value("subject", ""));
    return lines;
  }
};

TEST_F(PrefetchTest, AuditsAndReadsOnceAndBeforeTheLookupEnds) {
  const std::string dump = add_call(TestCall());
  size_t read_count_during_lookup = 0;
  run_on_loop([&] {
    index.send_preview = [&](const PreviewHandler& handle_preview) {
      handle_preview(index.calls[0]);
      read_count_during_lookup = store.read_count;
    };
  });
  EXPECT_TRUE(send_request("GET", "/v1/calls/call1/pcapng").body == dump);
  EXPECT_EQ(read_count_during_lookup, store.blocks.size());
  EXPECT_EQ(store.read_count, store.blocks.size());
  EXPECT_THAT(list_audit_entries(), testing::ElementsAre("fetch call1"));
}

TEST_F(PrefetchTest, RefusesAFetchWhoseEarlyAuditEntryFails) {
  add_call(TestCall());
  run_on_loop([&] {
    index.catalog.set_error(absl::UnavailableError("no quorum"));
    index.send_preview = [&](const PreviewHandler& handle_preview) { handle_preview(index.calls[0]); };
  });
  EXPECT_THAT(request_json("/v1/calls/call1/pcapng", 503).dump(), testing::HasSubstr("audit log"));
}

TEST_F(PrefetchTest, AuditsTheCallThatTheLookupFinds) {
  const std::string dump = add_call(TestCall());
  run_on_loop([&] {
    index.send_preview = [](const PreviewHandler& handle_preview) {
      pb::Manifest preview;
      preview.set_id("former");
      handle_preview(preview);
    };
  });
  EXPECT_TRUE(send_request("GET", "/v1/calls/call1/pcapng").body == dump);
  EXPECT_THAT(list_audit_entries(), testing::Contains("fetch call1"));
}

TEST_F(PrefetchTest, OtherRequestsHaveOnlyTheirOwnEntries) {
  add_call(TestCall());
  run_on_loop([&] {
    index.send_preview = [&](const PreviewHandler& handle_preview) { handle_preview(index.calls[0]); };
  });
  request_json("/v1/calls/call1");
  request_json("/v1/calls/call1/pcapng?deduplicate=maybe", 400);
  EXPECT_EQ(send_request("GET", "/v1/calls/call1/pcapng?signaling_only").status, 200);
  EXPECT_THAT(list_audit_entries(), testing::ElementsAre("fetch_signaling call1", "show call1"));
}

}  // namespace
}  // namespace callcap::test
