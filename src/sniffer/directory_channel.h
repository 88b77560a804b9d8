#pragma once

#include "directory/question_router.h"
#include "sniffer/peer_inbox.h"
#include "sniffer/peer_outbox.h"

namespace callcap {

// Connects a QuestionRouter to the engine as if it were a peer, so that the capture log has its questions
// until they are routed, and their routes afterwards. Used on the event loop only.
class DirectoryChannel final : private QuestionSink {
 public:
  // The arguments must outlive the object. `read_until` is as for QuestionRouter.
  DirectoryChannel(NodeContext& context, PeerInbox& inbox, PeerOutbox& outbox, Timestamp read_until);

  QuestionRouter& get_router() { return router_; }

 private:
  void add_routes(std::vector<pb::RoutedQuestion> routes) override;
  Task<> wait_for_commit() override { return inbox_.wait_for_commit(); }
  void acknowledge_questions(uint64_t last_number) override {
    outbox_.acknowledge_directory_updates(last_number);
  }

  PeerInbox& inbox_;
  PeerOutbox& outbox_;
  QuestionRouter router_;
};

}  // namespace callcap
