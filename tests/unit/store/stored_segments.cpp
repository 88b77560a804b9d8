#include "unit/store/stored_segments.h"

#include "store/placement.h"
#include "store/segment_catalog.h"
#include "store/stripe.h"

namespace callcap {

pb::Segment StoredSegments::add_segment(const ErasureCode& code, size_t piece_size) {
  pb::Segment segment;
  segment.set_id(hash_integer(blocks_.size() + 1));
  segment.set_data_chunk_count(code.data_count);
  segment.set_group_count(code.group_count);
  const std::shared_ptr<const ClusterView> view = cluster_.get_membership().get_view();
  const StorePool& pool = view->get_store_pool("relay");
  const auto holders = code.group_count > 0 ? choose_grouped_holders(pool, code, segment.id())
                                            : choose_holders(pool, code.chunk_count, segment.id(),
                                                             [](const pb::NodeInfo&) { return true; });
  for (const pb::NodeInfo* node : holders) segment.add_holders(node->name());
  // Spread over the past, as only the latest chunks are verified after a start.
  segment.set_write_deadline(cluster_.get_time() - static_cast<Duration>(blocks_.size()) * kMinute);
  segment.set_format_version(get_required_format_version(segment));
  segment.set_state(pb::Segment::CLOSED);

  const Bytes content = make_random_bytes(code.data_count * piece_size, segment.id());
  const EncodedStripe stripe = encode_stripe(segment, {}, std::array{PlaintextBlock{SharedBytes(content)}});
  segment.set_chunk_size(stripe.tail.offset);
  for (size_t index = 0; index < code.chunk_count; ++index) {
    SimulatedDisk& disk = cluster_.get_node(segment.holders(index)).get_disk();
    CALLCAP_CHECK(replace_file(disk, get_chunk_path(get_chunk_name(segment, index)),
                               stripe.pages[index].get_view().first(segment.chunk_size()))
                      .ok());
    disk.take_elapsed_time();
  }
  CALLCAP_CHECK(cluster_.run_task(put_segment(cluster_.get_catalog(), {segment})).ok());
  blocks_.push_back({stripe.locations.at(0), content});
  return segment;
}

void StoredSegments::restart_stores() {
  for (const auto& [name, node] : cluster_.get_nodes()) node->kill_process();
  for (const auto& [name, node] : cluster_.get_nodes()) node->start_process();
  for (int count = 0; count < 300 && (count == 0 || !is_cluster_healthy(cluster_)); ++count)
    cluster_.run_for(kSecond);
  ASSERT_TRUE(is_cluster_healthy(cluster_));
}

testing::AssertionResult StoredSegments::are_all_readable() {
  for (const auto& [location, content] : blocks_) {
    const StatusOr<SharedBytes> block = cluster_.run_task(cluster_.get_client().read_block(location));
    if (!block.ok()) return testing::AssertionFailure() << block.status();
    if (!std::ranges::equal(block->get_view(), content)) return testing::AssertionFailure() << "wrong bytes";
  }
  return testing::AssertionResult(!blocks_.empty());
}

bool is_cluster_healthy(StoreCluster& cluster) {
  return std::ranges::all_of(cluster.get_nodes(), [&](const auto& entry) {
    return cluster.get_status(*entry.second).problems().empty();
  });
}

}  // namespace callcap
