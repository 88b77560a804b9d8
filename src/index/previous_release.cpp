#include "index/previous_release.h"

#include "index/row.h"

namespace callcap {
namespace {

bool is_misread(const pb::Record& record) {
  const pb::FragmentRecord& fragment = record.fragment();
  return record.timeline() != 0 || fragment.has_withheld_stream() || !fragment.partial_runs().empty() ||
         record.gap().affects_all_nodes() || record.gap().is_open() || record.gap().claims_withheld() ||
         !record.expectation().alternative_nodes().empty() || record.shed().invite_time() != 0;
}

}  // namespace

Status check_previous_release_can_read(const pb::ReadRowsResponse& response, const ClusterView& view) {
  if (std::ranges::any_of(view.get_nodes(), [](const pb::NodeInfo& node) {
        return node.is_index() && !node.is_decommissioned() && node.storage_format_version() == 0;
      }))
    return absl::OkStatus();
  for (const pb::Row& row : response.rows()) {
    if (get_table(row.key()) != Table::kLegs) continue;
    for (const std::string_view value : split_values(row.values())) {
      if (is_misread(parse_message<pb::Record>(value)))
        return absl::FailedPreconditionError(
            "the call has records that release 0.3.0 cannot read; ask an upgraded node");
    }
  }
  return absl::OkStatus();
}

}  // namespace callcap
