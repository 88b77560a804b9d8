#pragma once

#include <span>

#include "index/call_queries.h"

namespace callcap {

// One JSON object per line.
std::string format_ndjson_records(std::span<const ExportedCall> calls);
// A line of column names, and one per call. A cell that a spreadsheet would evaluate starts with an
// apostrophe.
std::string format_csv_records(std::span<const ExportedCall> calls);

}  // namespace callcap
