#pragma once

#include <map>

#include "dump/packet_merger.h"
#include "protocol/message_extractor.h"

namespace callcap {

// Writes the SIP of encrypted hops so that any tool decodes it. It adds a derived packet for each message that
// only a HEP copy shows, and gives all derived TCP packets of a connection contiguous sequence numbers.
class DerivedPackets final : private MessageSink {
 public:
  // Takes the signaling of one slice, before any of its packets is merged. Only listed tracks count, so that
  // the result depends on nothing but the manifest's revision.
  void add_tracks(std::span<const SelectedTrack> tracks);
  // Takes each merged packet, and passes it or its replacement to `consumer`, and then the messages that it
  // has copies of.
  void add_packet(const MergedPacket& packet, const PacketMerger::Consumer& consumer);

 private:
  struct Message {
    Timestamp time = 0;
    Endpoint source;
    Endpoint destination;
    std::string text;
    bool is_tcp = false;
    Direction direction = Direction::kUnknown;
    IpAddress hep_sender;
  };
  // A message that the dump shows.
  struct Occurrence {
    Timestamp time = 0;
    Endpoint source;
    Endpoint destination;
    bool is_copy = false;
  };
  using Extractors = std::map<std::pair<std::string, CaptureInterface>, MessageExtractor>;

  // Returns the messages that `frame` completes, either those in HEP or the others.
  std::vector<Message> extract_messages(const Fragment& fragment, const Track& track, const PacketRecord& record,
                                        bool selects_copies);
  // Returns false if the dump has the message already.
  bool add_copy_occurrence(const Message& copy);
  void write_message(const MergedPacket& origin, const Message& message, const CaptureInterface& interface,
                     std::string_view comment, const PacketMerger::Consumer& consumer);

  MessageResult handle_message(const TransportMessage& message) override;
  void handle_packet(const MessageOwner& /*owner*/, CapturedPacket /*packet*/, bool /*is_reframed*/) override {}
  void handle_other_datagram(Datagram /*datagram*/) override {}
  void handle_overflow(const Overflow& /*overflow*/) override {}

  std::array<Extractors, 2> extractors_;  // The second are for copies.
  bool selects_copies_ = false;
  std::vector<Message> extracted_;
  std::multimap<uint64_t, Occurrence> occurrences_;  // By the hash of the text.
  std::map<std::pair<Endpoint, Endpoint>, uint32_t> sent_sizes_;  // By source and destination.
};

}  // namespace callcap
