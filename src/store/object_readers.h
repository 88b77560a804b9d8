#pragma once

#include "cluster/node_context.h"
#include "store/segment.h"

// Proof that the nodes that serve calls can read an object. Equal options do not prove it: a key can be
// outdated, and two services can have a bucket of one name.
namespace callcap {

// Answers check_object_readers.
void serve_object_checks(NodeContext& context);

// Reads the last byte of the object of the migrated `segment` from this node's object store.
Task<Status> probe_object(NodeContext& context, pb::Segment segment);

// Has up to `max_count` API nodes, drawn at random, probe the object. Returns FailedPrecondition if one of
// them cannot read it, and Unavailable if none answers.
Task<Status> check_object_readers(NodeContext& context, pb::Segment segment, size_t max_count);

}  // namespace callcap
