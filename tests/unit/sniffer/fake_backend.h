#pragma once

#include <set>
#include <variant>

#include "index/publisher.h"
#include "store/store_client.h"

namespace callcap::testing {

// What the store nodes and the index hold.
struct FakeBackend {
  using Item = std::variant<pb::Record, pb::Coverage>;

  std::vector<Fragment> fragments;  // By BlockLocation::segment_id.
  std::vector<Item> items;          // In order of arrival.
  std::set<std::string> nodes_without_store;
  std::set<std::string> nodes_without_index;
  bool is_storage_full = false;
  size_t write_attempt_count = 0;
};

class FakeStoreClient : public StoreClient {
 public:
  FakeStoreClient(NodeContext& context, FakeBackend& backend) : context_(context), backend_(backend) {}

  Task<StatusOr<pb::BlockLocation>> write_fragment(uint64_t /*placement_key*/, int64_t /*slice*/,
                                                   SerializedFragment fragment,
                                                   FragmentOrigin /*origin*/) override {
    ++backend_.write_attempt_count;
    co_await sleep_for(context_.loop, context_.loop.generate_random() % (3 * kSecond));
    if (backend_.nodes_without_store.contains(context_.name))
      co_return absl::UnavailableError("no store node");
    CO_ASSIGN_OR_RETURN(backend_.fragments.emplace_back(), parse_fragment(fragment));
    pb::BlockLocation location;
    location.set_segment_id(backend_.fragments.size() - 1);
    co_return location;
  }
  Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation /*location*/) override {
    co_return absl::UnimplementedError("a sniffer reads no blocks");
  }
  Task<StatusOr<pb::BlockLocation>> keep_block(pb::BlockLocation /*location*/) override {
    co_return absl::UnimplementedError("a sniffer keeps no blocks");
  }
  bool is_storage_full() const override { return backend_.is_storage_full; }

 private:
  NodeContext& context_;
  FakeBackend& backend_;
};

class FakePublisher : public Publisher {
 public:
  FakePublisher(NodeContext& context, FakeBackend& backend) : context_(context), backend_(backend) {
    deliver_items();
  }
  ~FakePublisher() override { context_.loop.cancel_timer(timer_); }

  uint64_t publish_record(pb::Record record) override { return add_item(std::move(record)); }
  uint64_t publish_coverage(pb::Coverage coverage) override { return add_item(std::move(coverage)); }
  void report_unstored_range(pb::Coverage /*coverage*/) override {}
  uint64_t get_acknowledged_sequence() const override { return acknowledged_count_; }
  // Items count as large, so that a short test reaches the sniffer's backlog limits.
  size_t get_backlog_size() const override { return backlog_.size() << 18; }
  bool has_pending_call(uint64_t /*call_id_hash*/) const override { return false; }

 private:
  uint64_t add_item(FakeBackend::Item item) {
    backlog_.push_back(std::move(item));
    return acknowledged_count_ + backlog_.size();
  }

  void deliver_items() {
    timer_ = context_.loop.start_timer(100 * kMillisecond, [this] { deliver_items(); });
    if (backend_.nodes_without_index.contains(context_.name)) return;
    acknowledged_count_ += backlog_.size();
    std::ranges::move(std::exchange(backlog_, {}), std::back_inserter(backend_.items));
  }

  NodeContext& context_;
  FakeBackend& backend_;
  EventLoop::TimerId timer_;
  std::vector<FakeBackend::Item> backlog_;
  uint64_t acknowledged_count_ = 0;
};

}  // namespace callcap::testing
