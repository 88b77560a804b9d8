#include "sniffer/directory_channel.h"

#include "base/directory_name.h"

namespace callcap {

DirectoryChannel::DirectoryChannel(NodeContext& context, PeerInbox& inbox, PeerOutbox& outbox,
                                   Timestamp read_until)
    : inbox_(inbox), outbox_(outbox), router_(context, *this, read_until) {
  outbox.set_directory_handler([this](uint64_t number, const pb::QueuedPeerUpdate& queued) {
    std::vector<pb::Question> questions;
    for (const std::string& item : queued.update().signaling())
      questions.emplace_back().ParseFromString(item);
    router_.add_questions(number, queued.queued_at(), std::move(questions));
  });
}

void DirectoryChannel::add_routes(std::vector<pb::RoutedQuestion> routes) {
  if (routes.empty()) return;
  pb::PeerUpdate update;
  update.set_sender(kDirectoryName);
  for (const pb::RoutedQuestion& route : routes) update.add_signaling(route.SerializeAsString());
  inbox_.add_local_update(std::move(update));
}

}  // namespace callcap
