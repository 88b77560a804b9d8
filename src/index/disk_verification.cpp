#include "index/disk_verification.h"

#include "index/witness_choice.h"
#include "index/write_marks.h"

namespace callcap {

Task<> DiskVerification::query_nodes() {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  std::set<std::string> candidates = list_missing_witnesses();
  std::ranges::move(list_observers_and_index_nodes(*view), std::inserter(candidates, candidates.end()));
  std::vector<std::string> nodes;
  for (const std::string& name : candidates) {
    const pb::NodeInfo* node = view->find_node(name);
    // A standalone node's own marks outlive the loss of its index directory.
    if (node && !node->is_decommissioned() && !has_answer(name) &&
        (name != context_.name || context_.is_standalone))
      nodes.push_back(name);
  }
  auto responses = co_await read_write_marks(context_, nodes);
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!responses[index].ok()) continue;
    auto& marks = *responses[index]->mutable_marks();
    const Timestamp unverified_mark = (*responses[index]->mutable_unverified_marks())[context_.name];
    add_known_mark(marks[context_.name]);
    if (unverified_mark != unverified_mark_) add_known_mark(unverified_mark);
    witnessed_marks_[nodes[index]] = marks[make_witnessed_mark_key(context_.name)];
  }
}

// A witness without a mark from its own term has lost its disk since.
std::vector<std::string> DiskVerification::list_missing_witnesses(const pb::WitnessSet& set) const {
  std::vector<std::string> names(set.nodes().begin(), set.nodes().end());
  std::erase_if(names, [&](const std::string& name) {
    return has_answer(name) && witnessed_marks_.at(name) >= std::max<Timestamp>(set.first_mark(), 1);
  });
  return names;
}

std::set<std::string> DiskVerification::list_missing_witnesses() const {
  std::set<std::string> names;
  for (const pb::WitnessSet* set : {&witnesses_.current(), &witnesses_.next()})
    std::ranges::move(list_missing_witnesses(*set), std::inserter(names, names.end()));
  return names;
}

bool DiskVerification::has_witness_quorum() const {
  const auto has_quorum = [this](const pb::WitnessSet& set) {
    return list_missing_witnesses(set).size() < set.write_quorum();
  };
  return has_quorum(witnesses_.current()) && (!witnesses_.has_next() || has_quorum(witnesses_.next()));
}

}  // namespace callcap
