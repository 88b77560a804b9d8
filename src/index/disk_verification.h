#pragma once

#include <set>

#include "cluster/node_context.h"
#include "proto/witnesses.pb.h"

namespace callcap {

// Decides whether the disk on which a replica has started has every write that the replica acknowledged.
class DiskVerification {
 public:
  // Both marks are those of the replica's ReplicaState. `witnesses` is from the disk.
  DiskVerification(NodeContext& context, Timestamp write_mark, Timestamp unverified_mark,
                   pb::WitnessState witnesses = {})
      : context_(context),
        write_mark_(write_mark),
        unverified_mark_(unverified_mark),
        witnesses_(std::move(witnesses)) {}

  // Asks each witness, observer and index node that has not answered yet.
  Task<> query_nodes();
  // `mark` is a WriteRowsRequest.known_write_mark that is not the unverified mark of this process.
  void add_known_mark(Timestamp mark) { is_refuted_ |= mark > write_mark_; }

  // True if a node has seen a write that the disk lacks.
  bool is_refuted() const { return is_refuted_; }
  bool has_answer(const std::string& node) const { return witnessed_marks_.contains(node); }
  // True if the disk names witnesses, and each of their write quorums has one that has answered.
  bool has_witness_quorum() const;
  std::set<std::string> list_missing_witnesses() const;

 private:
  std::vector<std::string> list_missing_witnesses(const pb::WitnessSet& set) const;

  NodeContext& context_;
  Timestamp write_mark_;
  Timestamp unverified_mark_;
  pb::WitnessState witnesses_;
  bool is_refuted_ = false;
  std::map<std::string, Timestamp> witnessed_marks_;  // By the node that has answered.
};

}  // namespace callcap
