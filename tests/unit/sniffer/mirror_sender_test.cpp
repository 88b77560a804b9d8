#include "sniffer/mirror_sender.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"
#include "sniffer/rpc_methods.h"

namespace callcap::testing {
namespace {

constexpr size_t kCheckpointSize = size_t{40} << 20;

// Can refuse requests before their sender suspends, as the transport does with an oversized one.
class RefusingNetwork final : public Network {
 public:
  Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                       Duration timeout) override {
    if (is_refusing) co_return absl::InvalidArgumentError("the request is refused");
    co_return co_await transport->send_request(destination, std::move(method), std::move(request), timeout);
  }

  Network* transport = nullptr;
  bool is_refusing = false;
};

// A log whose mirror takes 50 ms for each write, and records it.
class MirrorSenderTest : public ::testing::Test {
 protected:
  struct Write {
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t log_end = 0;
  };

  MirrorSenderTest() {
    pb::NodeInfo info;
    info.set_name("proxy");
    info.set_is_sniffer(true);
    cluster.add_node(info, [](NodeContext& /*context*/) { return nullptr; });
    info.set_name("store");
    info.set_is_sniffer(false);
    info.set_is_store(true);
    cluster.add_node(info, [this](NodeContext& context) {
      register_rpc(
          context.network, kWriteMirror,
          [this, &context](
              WithAttachments<pb::MirrorWriteRequest> request) -> Task<StatusOr<pb::MirrorWriteResponse>> {
            writes.push_back(
                {request.body.offset(), request.attachments.at(0).size(), request.body.log_end().sequence()});
            pb::MirrorWriteResponse response;
            response.set_received_at(context.clock.get_time());
            co_await sleep_for(context.loop, 50 * kMillisecond);
            co_return response;
          });
      return nullptr;
    });
    cluster.run_for(kSecond);
    NodeContext& node = cluster.get_node("proxy").get_context();
    network.transport = &node.network;
    peers.emplace(node.name, node.loop, network, node.membership);
    sender_context.reset(new NodeContext{.name = node.name,
                                         .failure_domain = node.failure_domain,
                                         .loop = node.loop,
                                         .network = network,
                                         .disk = node.disk,
                                         .membership = node.membership,
                                         .peers = *peers,
                                         .clock = node.clock});
    log.emplace(node.loop, node.disk, 1, FileSizes{}, kCheckpointSize / 4);
    sender.emplace(*sender_context, *log);
    log->start_file(1);
  }
  ~MirrorSenderTest() override { cluster.get_node("proxy").kill_process(); }

  // Returns the results of the local and of the mirror write.
  std::pair<Future<Status>, Future<bool>> write_batch(uint64_t sequence, size_t size) {
    pb::BatchMetadata metadata;
    metadata.set_sequence(sequence);
    const LocalLog::PendingWrite write = log->append_batch(SharedBytes(Bytes(size)));
    return {write.result, sender->send_batch(write.chunk, metadata)};
  }

  std::vector<Write> writes;
  RefusingNetwork network;
  SimulatedCluster cluster{{}};
  std::optional<Peers> peers;
  std::unique_ptr<NodeContext> sender_context;
  std::optional<LocalLog> log;
  std::optional<MirrorSender> sender;
};

TEST_F(MirrorSenderTest, LargeCheckpointIsSentInPiecesBeforeTheNextBatch) {
  const auto checkpoint = write_batch(7, kCheckpointSize);
  const auto batch = write_batch(8, kDiskAlignment);
  cluster.run_for(2 * kSecond);
  for (const auto& [local, mirror] : {checkpoint, batch}) {
    ASSERT_TRUE(local.is_ready() && mirror.is_ready());
    EXPECT_TRUE(local.get_value().ok()) << local.get_value();
    EXPECT_TRUE(mirror.get_value());
  }
  uint64_t end = 0;
  for (const Write& write : writes) {
    EXPECT_EQ(write.offset, std::exchange(end, end + write.size));
    EXPECT_LE(write.size, size_t{4} << 20);
    EXPECT_EQ(write.log_end, write.offset < kCheckpointSize ? 7u : 8u);
  }
  EXPECT_EQ(end, kCheckpointSize + kDiskAlignment);
}

TEST_F(MirrorSenderTest, SessionWhoseFirstWriteFailsAtOnceIsReplaced) {
  cluster.get_node("proxy").get_disk().set_latency(10 * kSecond);
  log->append_batch(SharedBytes(Bytes(kDiskAlignment)));
  network.is_refusing = true;
  const Future<bool> refused = write_batch(1, kDiskAlignment).second;
  network.is_refusing = false;
  cluster.run_for(5 * kSecond);
  const Future<bool> accepted = write_batch(2, kDiskAlignment).second;
  cluster.run_for(kSecond);
  ASSERT_TRUE(refused.is_ready() && accepted.is_ready());
  EXPECT_FALSE(refused.get_value());
  EXPECT_TRUE(accepted.get_value());
}

}  // namespace
}  // namespace callcap::testing
