#pragma once

#include <set>

#include "cluster/node_context.h"
#include "index/shard_layout.h"
#include "proto/directory.pb.h"

namespace callcap {

// A sniffer's access to the directory, which is the index: the rows of a Call-ID name the nodes that have its
// legs. Each method makes one attempt. Used on the event loop only.
class DirectoryClient {
 public:
  using NodesByHash = std::map<uint64_t, std::set<std::string>>;

  explicit DirectoryClient(NodeContext& context) : context_(context), layouts_(context.membership) {}

  // Returns every node whose record of a leg with such a Call-ID was on a quorum before the call. Omits the
  // hashes for which it cannot tell, as when their shard has no quorum within a second.
  Task<NodesByHash> find_nodes(std::set<uint64_t> call_id_hashes);
  Task<Status> store_questions(pb::QuestionBatch batch);
  // Returns one page of the batches that were stored for a slice before the call.
  Task<StatusOr<pb::ReadQuestionsResponse>> read_questions(pb::ReadQuestionsRequest request);

 private:
  // Prefers one that is not suspected, and then one of this site.
  std::string choose_index_node();

  NodeContext& context_;
  ShardLayoutCache layouts_;
};

}  // namespace callcap
