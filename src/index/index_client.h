#pragma once

#include "cluster/catalog.h"
#include "cluster/node_context.h"
#include "proto/manifest.pb.h"

namespace callcap {

struct SearchQuery {
  // Only digits and letters are compared. A trailing '*' matches by prefix.
  std::string from_number;
  std::string to_number;
  TimeRange start_range = {0, kMaxTimestamp};
  uint32_t final_status = 0;
  std::string node;
  std::string finding;
  size_t page_size = 50;
  std::string page_token;
};

struct CallSummary {
  std::string id;
  std::string call_id;
  std::string from_number;
  std::string to_number;
  Timestamp start = 0;
  Timestamp end = 0;
  uint32_t final_status = 0;
  pb::Manifest::State state = pb::Manifest::NOT_YET_SEALED;
  std::vector<std::string> nodes;
  std::vector<std::string> finding_kinds;
};

struct SearchPage {
  std::vector<CallSummary> calls;  // Newest first.
  std::string next_page_token;     // Empty on the last page.
};

struct NodeCoverage {
  std::string node;
  Timestamp covered_until = 0;
  std::vector<pb::ManifestGap> outages;  // Within the retention period, newest first.
};

// Reads and modifies the index with quorums. Used on the event loop only. A missing quorum gives Unavailable,
// with the names of the nodes that did not answer.
class IndexClient : public Catalog {
 public:
  // `identifier` is the Call-ID of any leg, or a manifest id. Returns every matching call, oldest first.
  virtual Task<StatusOr<std::vector<pb::Manifest>>> find_calls(std::string identifier) = 0;
  virtual Task<StatusOr<SearchPage>> search_calls(SearchQuery query) = 0;
  virtual Task<StatusOr<std::vector<NodeCoverage>>> get_coverage() = 0;

  // Exempts the call from retention. `kept_fragments` are its fragment records with locations that never
  // expire.
  virtual Task<Status> keep_call(pb::Manifest manifest, std::vector<pb::Record> kept_fragments) = 0;
  // Erases the call's records, and with them the keys of its blocks.
  virtual Task<Status> delete_call(pb::Manifest manifest) = 0;
};

std::unique_ptr<IndexClient> make_index_client(NodeContext& context);

}  // namespace callcap
