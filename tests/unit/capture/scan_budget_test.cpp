#include <bpf/bpf.h>

#include "capture/hook_object.h"
#include "capture/memory_mapping.h"
#include "unit/capture/kernel_source_fixture.h"

namespace callcap {
namespace {

using namespace frames;
using ScanBudgetTest = KernelSourceFixture;

TEST_F(ScanBudgetTest, DatabaseConnectionThatQuotesSipLongAfterAttachmentIsNoLoss) {
  const FileDescriptor map(bpf_obj_get((options.bpf_directory / kSharedStateMapName).c_str()));
  const auto state = map_kernel_memory<hook::SharedState>(map.get(), 0, sizeof(hook::SharedState));
  ASSERT_TRUE(state.ok());
  // An emulated machine may have booted less than 32 s ago.
  std::this_thread::sleep_until(std::chrono::steady_clock::time_point(std::chrono::seconds(32)));
  (*state)->attached_since_ns = 0;

  send_frame(make_tcp_frame(41000, 3306, std::string(20000, '\x80')));
  send_frame(make_tcp_frame(41000, 3306, "\3insert into sip_trace values ('" + make_invite()));
  EXPECT_THAT(poll_source().get_loss_scopes(), testing::IsEmpty());
}

TEST_F(ScanBudgetTest, HepConnectionWithoutSipStaysCopied) {
  const std::string report =
      "HEP3" + encode_be16(10000) + encode_be32(15) + encode_be16(9994) + std::string(9988, 'x');
  send_frame(make_tcp_frame(41000, 9060, report.substr(0, 100)));
  poll_source();
  const std::string unaligned_frame = make_tcp_frame(41000, 9060, report.substr(100) + report.substr(0, 100));
  for (int count = 0; count < 400; ++count) {
    send_frame(unaligned_frame);
    ASSERT_EQ(poll_source().frames.size(), 1u) << count;
  }
}

}  // namespace
}  // namespace callcap
