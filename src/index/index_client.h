#pragma once

#include "base/ip_prefix.h"
#include "cluster/catalog.h"
#include "cluster/node_context.h"
#include "index/call_queries.h"
#include "index/call_summary.h"
#include "manifest/manifest_id.h"
#include "proto/manifest.pb.h"

namespace callcap {

// Both bounds are inclusive.
struct ValueBounds {
  std::optional<double> minimum;
  std::optional<double> maximum;
};

struct SearchQuery {
  // For parse_number_query.
  std::string from_number;
  std::string to_number;
  std::string either_number;
  TimeRange start_range = {0, kMaxTimestamp};
  std::vector<std::string> statuses;  // Any may match. Each has three digits, or only the first for a class.
  std::string node;
  std::string finding;
  std::string header;      // From make_indexed_header.
  std::string user_agent;  // A part of one, in any case.
  std::string codec;
  std::optional<IpPrefix> peer;  // Limits `statuses`, `finding` and the audio quality to its attempts.
  ValueBounds duration_seconds;
  ValueBounds mos;
  ValueBounds loss_percent;
  // Selects the calls with a MOS below 4, the lowest first.
  bool lists_worst_first = false;
  bool lists_only_kept = false;  // Selects the calls that are kept by their id.
  size_t page_size = 50;
  std::string page_token;
};

// The index shards without a quorum. A page lacks the calls that have a leg in one of them.
struct MissingSearchPart {
  std::vector<size_t> shards;
  std::string message;  // For users. It has the share of the index, and the replicas that did not count.
};

struct SearchPage {
  std::vector<CallSummary> calls;  // Newest first.
  std::string next_page_token;     // Empty on the last page.
  std::optional<MissingSearchPart> missing_part;
};

struct NodeCoverage {
  std::string node;
  Timestamp covered_until = 0;
  Timestamp sniffer_until = kMaxTimestamp;  // When the node lost the sniffer role or was decommissioned.
  std::vector<pb::ManifestGap> outages;     // Within the retention period, newest first.
  Timestamp retention_horizon = 0;  // Of the index. It is later than the node's after a raised retention.
  bool has_only_media = false;      // It has carried calls, and none of their SIP.
};

// Takes a manifest with only the id and some fragment records of a sealed call, before its lookup has
// finished.
using PreviewHandler = std::function<void(pb::Manifest)>;

// Reads and modifies the index with quorums. Used on the event loop only. A missing quorum gives Unavailable,
// with the names of the nodes that did not answer.
class IndexClient : public Catalog {
 public:
  // `identifier` is the Call-ID of any leg, or a manifest id. Returns every matching call, oldest first.
  virtual Task<StatusOr<std::vector<pb::Manifest>>> find_calls(std::string identifier) = 0;
  // As find_calls. Calls `handle_preview`, if that is set, once the first read shows that the result will
  // probably be one sealed call.
  virtual Task<StatusOr<std::vector<pb::Manifest>>> find_calls_with_preview(
      std::string identifier, PreviewHandler /*handle_preview*/) {
    return find_calls(std::move(identifier));
  }
  // True if the call `id`, which find_calls does not return, was deleted.
  virtual Task<StatusOr<bool>> is_call_deleted(ManifestId id) = 0;
  // Returns the withheld packets that may be the call's, as fragment records.
  virtual Task<StatusOr<std::vector<pb::Record>>> find_withheld_fragments(pb::Manifest manifest) = 0;
  virtual Task<StatusOr<SearchPage>> search_calls(SearchQuery query) = 0;
  virtual Task<StatusOr<ExportPage>> export_calls(ExportQuery query) = 0;
  virtual Task<StatusOr<Statistics>> read_statistics(StatisticsQuery query) = 0;
  virtual Task<StatusOr<std::vector<NodeCoverage>>> get_coverage() = 0;
  // See read_loss_digest in loss_answers.h.
  virtual Task<StatusOr<uint64_t>> read_loss_digest() { co_return 0; }
  // False if the shard of the catalog entry `key` seems to have no quorum. A hint for choosing among keys.
  virtual bool is_likely_available(const std::string& /*key*/) { return true; }

  // Exempts the call from retention. `kept_fragments` are its fragment records with locations that never
  // expire.
  virtual Task<Status> keep_call(pb::Manifest manifest, std::vector<pb::Record> kept_fragments,
                                 pb::KeepRecord::Reason reason = pb::KeepRecord::DIRECT) = 0;
  virtual Task<Status> add_records(std::vector<pb::Record> records) = 0;
  // Erases the call's records, and with them the keys of its blocks and of the withheld packets that may be
  // its own. If `deadline` is not 0, no replica takes the call's tombstones from this request after that
  // time.
  virtual Task<Status> delete_call(pb::Manifest manifest, Timestamp deadline = 0) = 0;
};

std::unique_ptr<IndexClient> make_index_client(NodeContext& context);

}  // namespace callcap
