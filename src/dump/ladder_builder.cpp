#include "dump/ladder_builder.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/hash.h"
#include "dump/message_summary.h"
#include "dump/transmission_matcher.h"
#include "protocol/hep.h"
#include "protocol/message_extractor.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxTextSize = size_t{32} << 10;
constexpr size_t kMaxLabelSize = 80;

struct MessageEnd {
  Endpoint endpoint;
  std::string node;  // Empty unless a node is known to own the endpoint.
};

struct LadderMessage {
  Timestamp time = 0;
  MessageEnd sender;
  MessageEnd receiver;
  MessageSummary summary;
  std::string text;
  bool is_retransmission = false;
  std::string hep_node;  // The node that copied the message with HEP, and so is one of its ends.
};

// Returns the index of the participant at `end`, and adds it if it is new.
size_t add_participant(const MessageEnd& end, Json& participants) {
  const std::string address = format_ip_address(end.endpoint.address);
  const std::string& name = end.node.empty() ? address : end.node;
  size_t index = 0;
  while (index < participants.size() && participants[index]["name"] != name) ++index;
  if (index == participants.size())
    participants.push_back({{"name", name}, {"is_node", !end.node.empty()}, {"addresses", Json::array()}});
  Json& addresses = participants[index]["addresses"];
  if (std::count(addresses.begin(), addresses.end(), address) == 0) addresses.push_back(address);
  return index;
}

// Names the ends that their own node did not observe, from the other messages.
void infer_nodes(std::vector<LadderMessage>& messages) {
  std::map<IpAddress, std::string> owners;
  for (const LadderMessage& message : messages) {
    for (const MessageEnd* end : {&message.sender, &message.receiver}) {
      if (!end->node.empty()) owners[end->endpoint.address] = end->node;
    }
  }
  std::set<std::string> reached_nodes;
  for (LadderMessage& message : messages) {
    std::string& sender = owners[message.sender.endpoint.address];
    std::string& receiver = owners[message.receiver.endpoint.address];
    if (!message.hep_node.empty() && sender != message.hep_node && receiver != message.hep_node) {
      // A proxy receives its first message of a call, and sends the first one on each later hop.
      std::string& owner = reached_nodes.contains(message.hep_node) || !receiver.empty() ? sender : receiver;
      if (owner.empty()) owner = message.hep_node;
    }
    reached_nodes.insert(receiver);
    if (message.sender.node.empty()) message.sender.node = sender;
    if (message.receiver.node.empty()) message.receiver.node = receiver;
  }
}

}  // namespace

class LadderBuilder::Implementation final : private MessageSink {
 public:
  void add_observation(const std::string& node, const CaptureInterface& interface, Observation observation) {
    DecodedPacket packet;
    if (decode_frame(interface.link_type, observation.frame, packet) != DecodeResult::kDecoded) return;
    auto& [point, extractor] =
        *extractors_.try_emplace({node, interface}, static_cast<MessageSink&>(*this), 0).first;
    current_point_ = &point;
    observation.interface_index = 0;
    extractor.expire_packets(observation.time);
    extractor.add_packet(observation, packet, interface.link_type, 0);
  }

  Json finish_ladder() {
    for (auto& [point, extractor] : extractors_) {
      current_point_ = &point;
      extractor.expire_packets(kMaxTimestamp);
    }
    std::ranges::stable_sort(messages_, {}, &LadderMessage::time);
    infer_nodes(messages_);
    Json participants = Json::array();
    Json messages = Json::array();
    for (const LadderMessage& message : messages_) {
      messages.push_back({{"time", format_time(message.time)},
                          {"from", add_participant(message.sender, participants)},
                          {"to", add_participant(message.receiver, participants)},
                          {"source", format_endpoint(message.sender.endpoint)},
                          {"destination", format_endpoint(message.receiver.endpoint)},
                          {"protocol", message.summary.protocol},
                          {"summary", message.summary.label.substr(0, kMaxLabelSize)},
                          {"is_retransmission", message.is_retransmission},
                          {"text", message.text}});
    }
    return {
        {"participants", participants}, {"messages", messages}, {"omitted_message_count", omitted_count_}};
  }

 private:
  using CapturePoint = std::pair<std::string, CaptureInterface>;

  MessageResult handle_message(const TransportMessage& message) override {
    std::optional<HepPacket> hep = parse_hep_packet(message.text);
    std::string decompressed;
    if (hep) decompress_hep_payload(*hep, decompressed);
    const TransportMessage content =
        hep ? TransportMessage{message.time, hep->source, hep->destination, message.direction, hep->payload}
            : message;
    const std::optional<MessageSummary> summary = summarize_message(content.text);
    if (!summary) return {hep ? hep->size : 0};
    const auto& [node, interface] = *current_point_;
    const std::string_view text = content.text.substr(0, summary->size);
    LadderMessage* entry = find_or_add_message(
        content, *summary,
        matcher_.match_observation({hash_text(text, content.destination.port),
                                    hep && hep->time != 0 ? hep->time : message.time, content.source,
                                    content.destination, node, interface.name, message.direction,
                                    hep ? std::optional(message.source.address) : std::nullopt}));
    const bool is_sent_locally = message.direction == Direction::kEgress ||
                                 (hep && message.source.address == message.destination.address);
    if (entry && is_sent_locally) (hep ? entry->hep_node : entry->sender.node) = node;
    if (entry && message.direction == Direction::kIngress && !hep) entry->receiver.node = node;
    return {hep ? hep->size : summary->size};
  }

  // Returns null beyond the limit.
  LadderMessage* find_or_add_message(const TransportMessage& message, const MessageSummary& summary,
                                     TransmissionMatcher::Transmission transmission) {
    if (transmission.index >= kMaxMessageCount) {
      omitted_count_ = std::max(omitted_count_, transmission.index + 1 - kMaxMessageCount);
      return nullptr;
    }
    if (transmission.index == messages_.size()) {
      messages_.push_back({message.time,
                           {message.source},
                           {message.destination},
                           summary,
                           std::string(message.text.substr(0, std::min(summary.size, kMaxTextSize))),
                           transmission.is_retransmission});
    }
    return &messages_[transmission.index];
  }

  void handle_packet(const MessageOwner& /*owner*/, CapturedPacket /*packet*/,
                     bool /*is_reframed*/) override {}
  void handle_other_datagram(Datagram /*datagram*/) override {}
  void handle_overflow(const Overflow& /*overflow*/) override {}

  std::map<CapturePoint, MessageExtractor> extractors_;
  const CapturePoint* current_point_ = nullptr;
  TransmissionMatcher matcher_;
  std::vector<LadderMessage> messages_;
  size_t omitted_count_ = 0;
};

LadderBuilder::LadderBuilder() : implementation_(std::make_unique<Implementation>()) {}

LadderBuilder::~LadderBuilder() = default;

void LadderBuilder::add_observation(const std::string& node, const CaptureInterface& interface,
                                    Observation observation) {
  implementation_->add_observation(node, interface, observation);
}

Json LadderBuilder::finish_ladder() { return implementation_->finish_ladder(); }

}  // namespace callcap
