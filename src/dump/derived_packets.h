#pragma once

#include <map>

#include "dump/packet_merger.h"
#include "protocol/message_extractor.h"

namespace callcap {

// True for the interfaces of decrypted messages and of messages from HEP copies.
bool is_derived_interface(const CaptureInterface& interface);

// A packet that is in no stored fragment.
class DerivedPacket {
 public:
  // It has the node and the time of `origin`. `frame` is an IP packet.
  DerivedPacket(const MergedPacket& origin, std::string_view interface_name, Direction direction,
                Bytes frame);

  // Refers to this object. Its interface index is that of the origin.
  MergedPacket get_packet() const {
    return {fragment_, track_, record_, node_index_, interface_index_, time_, offset_};
  }

 private:
  Fragment fragment_;
  Track track_;
  PacketRecord record_;
  size_t node_index_;
  uint32_t interface_index_;
  Timestamp time_;
  Duration offset_;
};

// Gives the derived TCP packets of each connection contiguous sequence numbers, so that a tool neither misses
// the bytes of other calls nor skips a message as a retransmission.
class TcpRenumberer {
 public:
  // `packet` is on a derived interface. Returns nothing unless it is TCP.
  std::optional<DerivedPacket> renumber_packet(const MergedPacket& packet);

 private:
  std::map<std::pair<Endpoint, Endpoint>, uint32_t> sent_sizes_;  // By source and destination.
};

// Derives a packet from each SIP message that a dump would otherwise have only inside HEP.
class HepCopyDeriver final : private MessageSink {
 public:
  // Takes the tracks of a slice before any of their packets is merged.
  void add_tracks(std::span<const SelectedTrack> tracks);
  // Takes each merged packet.
  std::vector<DerivedPacket> derive_packets(const MergedPacket& packet);

 private:
  // The latest appearance of a message in the dump.
  struct Appearance {
    std::optional<IpAddress> hep_sender;  // Unless the message is captured or decrypted.
    Timestamp time = 0;                   // On the clock of `hep_sender`.
  };

  void extract_messages(const Fragment& fragment, const Track& track, const PacketRecord& record);
  void add_hep_packet(const TransportMessage& message);
  // Returns false if the dump has this transmission of `text` already.
  bool add_copy(std::string_view text, const IpAddress& sender, Timestamp time);

  MessageResult handle_message(const TransportMessage& message) override;
  void handle_packet(const MessageOwner& /*owner*/, CapturedPacket /*packet*/,
                     bool /*is_reframed*/) override {}
  void handle_other_datagram(Datagram /*datagram*/) override {}
  void handle_overflow(const Overflow& /*overflow*/) override {}

  // By whether they read merged packets, node and interface.
  std::map<std::tuple<bool, std::string, CaptureInterface>, MessageExtractor> extractors_;
  const MergedPacket* merged_packet_ = nullptr;  // Null in add_tracks.
  std::vector<DerivedPacket> derived_packets_;
  absl::flat_hash_map<uint64_t, Appearance> appearances_;  // By the hash of the text.
};

}  // namespace callcap
