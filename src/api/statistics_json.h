#pragma once

#include <nlohmann/json_fwd.hpp>

#include "index/index_client.h"

namespace callcap {

// Adds the public form of `figures` to the object `json`.
void add_figures_json(const pb::Figures& figures, nlohmann::ordered_json& json);

nlohmann::ordered_json make_statistics_json(const StatisticsQuery& query, const Statistics& statistics,
                                            const std::vector<NodeCoverage>& coverage, Timestamp now);

}  // namespace callcap
