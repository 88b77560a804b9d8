#pragma once

#include "index/row.h"

// The records that a node which captures or mirrors may write to the index.
namespace callcap {

// The node `writer` may describe its own capture. With `is_store` it may describe any node's, because it can
// mirror that node's log. Otherwise it may name another node only in a gap, event or shed record.
bool may_write_record(const RecordHeader& record, std::string_view writer, bool is_store);

// Returns `batch`, a serialized RowBatch, with only the sniffer `writer` named in its records. A shed record
// or a gap keeps its meaning. Another record that names a different node, or that no sniffer may write,
// becomes a gap of its call.
std::string replace_foreign_records(std::string_view batch, std::string_view writer);

}  // namespace callcap
