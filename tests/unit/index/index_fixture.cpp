#include "unit/index/index_fixture.h"

#include "index/row.h"
#include "index/rpc_methods.h"

namespace callcap {
namespace {

Task<> publish_coverage_continuously(NodeContext& context, Publisher& publisher) {
  Timestamp covered_until = context.clock.get_time();
  while (true) {
    const Timestamp end = context.clock.get_time();
    co_await sleep_for(context.loop, kSliceDuration);
    publisher.publish_coverage(make_test_coverage(context.name, {std::exchange(covered_until, end), end}));
  }
}

}  // namespace

void IndexFixture::start_cluster(int index_node_count, SimulationOptions options) {
  cluster = std::make_unique<SimulatedCluster>(options);
  for (int index = 1; index <= index_node_count; ++index) add_index_node("index" + std::to_string(index));
  pb::NodeInfo info;
  info.set_name("client");
  cluster->add_node(info, [](NodeContext& context) {
    context.loop.spawn_task(serve_write_marks(context));
    return make_index_client(context);
  });
  info.set_is_sniffer(true);
  for (const char* name : {"proxy", "relay"}) {
    info.set_name(name);
    cluster->add_node(info, [](NodeContext& context) {
      std::shared_ptr<Publisher> publisher = make_publisher(context);
      context.loop.spawn_task(publish_coverage_continuously(context, *publisher));
      context.loop.spawn_task(serve_write_marks(context));
      return publisher;
    });
  }
  cluster->run_for(20 * kSecond);
}

void IndexFixture::add_index_node(const std::string& name, const std::string& failure_domain,
                                  const std::string& site) {
  pb::NodeInfo info;
  info.set_name(name);
  info.set_is_index(true);
  info.set_site(site);
  info.set_failure_domain(failure_domain);
  cluster->add_node(info, [this](NodeContext& context) {
    const auto mark = resident_marks.find(context.name);
    return std::make_shared<IndexProcess>(context, mark == resident_marks.end() ? nullptr : &mark->second,
                                          open_tables ? open_tables(context.name) : nullptr,
                                          credentials[context.name].get());
  });
}

void IndexFixture::write_to_first_replica(const std::vector<pb::Record>& records) {
  for (const char* replica : {"index2", "index3"}) cluster->set_link_blocked("index1", replica, true);
  pb::RowBatch batch;
  for (const pb::Record& record : records) *batch.add_rows() = make_record_row(record);
  pb::WriteRowsRequest request;
  request.add_batches(batch.SerializeAsString());
  call_replica("index1", kWriteRows, request);
}

std::vector<pb::Manifest> IndexFixture::find_calls_without(const std::string& unreachable_replica,
                                                           const std::string& identifier) {
  cluster->set_link_blocked("client", unreachable_replica, true);
  std::vector<pb::Manifest> manifests = find_calls(identifier).value();
  cluster->set_link_blocked("client", unreachable_replica, false);
  return manifests;
}

pb::NodeStatus IndexFixture::get_status(const std::string& name) {
  pb::NodeStatus status;
  status.set_is_ready(true);
  get_node(name).get_roles<IndexProcess>()->role->report_status(status);
  return status;
}

double IndexFixture::get_metric(const std::string& node, const std::string& metric) {
  const pb::NodeStatus status = get_status(node);
  for (const pb::Metric& entry : status.metrics()) {
    if (entry.name() == metric) return entry.value();
  }
  ADD_FAILURE() << "no metric " << metric;
  return 0;
}

void IndexFixture::wait_until_ready(const std::string& name) {
  for (int step = 0; step < 600 && !get_status(name).is_ready(); ++step) cluster->run_for(100 * kMillisecond);
  ASSERT_TRUE(get_status(name).is_ready()) << name;
}

void IndexFixture::restart_with_disk(const std::string& name, const SimulatedDisk::Snapshot& disk) {
  get_node(name).kill_process();
  get_node(name).get_disk().restore_snapshot(disk);
  get_node(name).start_process();
}

std::vector<std::string> IndexFixture::get_replicas(const TestLeg& leg) {
  const auto view = cluster->get_membership().get_view();
  const auto& nodes = view->get_shard_map().shards(get_shard(leg.get_id().call_id_hash)).nodes();
  return {nodes.begin(), nodes.end()};
}

std::vector<std::string> IndexFixture::list_keys(const std::string& node, const std::string& prefix) {
  std::vector<std::string> keys;
  const auto add_key = [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return true;
  };
  EXPECT_TRUE(
      get_node(node).get_roles<IndexProcess>()->store.scan_range(make_prefix_range(prefix), add_key).ok());
  return keys;
}

TestLeg IndexFixture::make_leg(const std::string& call_id) const {
  return {call_id, cluster->get_time() - 2 * kSecond, cluster->get_options().seed};
}

TestLeg IndexFixture::make_child_leg(const TestLeg& root) const {
  TestLeg child = root;
  child.call_id += "-b2b";
  child.start += kMillisecond;
  return child;
}

void IndexFixture::publish_call(const TestLeg& root) {
  const TestLeg child = make_child_leg(root);
  const Timestamp end = cluster->get_time();
  for (const pb::Record& record :
       {root.make_state("proxy", end - kSecond, end), child.make_state("proxy", end - kSecond, end),
        root.make_link(pb::LinkRecord::CHILD, child), child.make_link(pb::LinkRecord::PARENT, root),
        root.make_fragment("proxy", end, 10), child.make_expectation("proxy", "relay", 1),
        child.make_receipt("relay", 1), child.make_fragment("relay", end, 250)}) {
    get_publisher(record.node()).publish_record(record);
  }
}

void IndexFixture::publish_calls(const std::string& prefix, int count) {
  for (int index = 0; index < count; ++index) {
    publish_call(make_leg(prefix + std::to_string(index)));
    cluster->run_for(10 * kMillisecond);
  }
}

pb::Manifest IndexFixture::find_call(const std::string& identifier) {
  const auto calls = find_calls(identifier);
  if (calls.ok() && calls->size() == 1) return calls->front();
  ADD_FAILURE() << identifier << ": " << calls.status() << ", call count "
                << (calls.ok() ? calls->size() : 0);
  return {};
}

void IndexFixture::expect_complete_calls(const std::string& prefix, int count) {
  for (int index = 0; index < count; ++index) {
    SCOPED_TRACE(prefix + std::to_string(index));
    const pb::Manifest manifest = find_call(prefix + std::to_string(index));
    ASSERT_EQ(manifest.state(), pb::Manifest::SEALED);
    ASSERT_EQ(manifest.packet_count(), kCallPacketCount);
    ASSERT_EQ(manifest.gaps_size(), 0) << manifest.gaps(0).DebugString();
  }
}

std::vector<std::string> IndexFixture::search_call_ids(SearchQuery query) {
  std::vector<std::string> call_ids;
  do {
    const SearchPage page = run_task(get_client().search_calls(query)).value();
    EXPECT_LE(page.calls.size(), query.page_size);
    for (const CallSummary& call : page.calls) call_ids.push_back(call.call_id);
    query.page_token = page.next_page_token;
  } while (!query.page_token.empty());
  return call_ids;
}

}  // namespace callcap
