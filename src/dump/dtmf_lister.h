#pragma once

#include <nlohmann/json.hpp>

#include "dump/hop_finder.h"
#include "dump/media_context.h"

namespace callcap {

// Lists the digits that a call's parties sent as RTP events (RFC 4733) or in SIP INFO, each once however many
// hops carried it.
class DtmfLister {
 public:
  // `manifest` must outlive the lister.
  explicit DtmfLister(const pb::Manifest& manifest);

  // Takes the same input as DumpWriter::add_slice.
  Status add_slice(std::vector<Fragment> fragments) { return merger_.add_slice(std::move(fragments)); }
  // Returns the body that docs/user/api.md describes.
  StatusOr<nlohmann::ordered_json> finish_list();

 private:
  struct Event {
    Timestamp time = 0;
    std::string_view direction;
    std::string_view transport;
    char digit = 0;
    uint32_t duration_ms = 0;
    uint64_t channel = 0;  // Identifies the hop or the leg.
  };

  struct Channel {
    size_t next_index = 0;   // In events_. A channel normally carries its events in their original order.
    Timestamp copy_end = 0;  // Of its latest event, if that is a copy.
    std::map<uint64_t, size_t> refused_indexes;  // By event_id, for requests that await their repetition.
    std::set<uint64_t> repeated_ids;
    std::set<size_t> indexes;           // In events_, of all that it carried.
    std::set<uint64_t> input_channels;  // Those whose events it is known to pass on.
  };

  // The latest packet of a hop that has the end bit.
  struct EventEnd {
    uint32_t payload = 0;
    uint32_t first_timestamp = 0;  // Of its event.
    uint32_t last_timestamp = 0;
  };

  // The latest packet of a hop, if it has no end bit.
  struct OpenEvent {
    uint8_t code = 0;
    uint32_t timestamp = 0;
    uint16_t duration = 0;
  };

  // The event to which the packets with a later timestamp than its own belong.
  struct EventStart {
    uint32_t timestamp = 0;
    uint32_t earlier_duration = 0;  // Of the previous segments.
  };

  void add_packet(const MergedPacket& packet);
  void add_rtp_events(Timestamp time, const pb::MediaHop& hop, uint64_t channel_id, RtpHeader header,
                      ByteView payload);
  EventStart find_event_start(uint64_t channel_id, const RtpHeader& header, ByteView payload);
  uint32_t find_event_timestamp(uint64_t channel_id, const RtpHeader& header, ByteView payload);
  void add_message(Timestamp time, std::string_view text);
  // The packets of one event on one channel have the same `event_id`.
  void add_event(const Event& event, uint64_t event_id);
  void add_refusal(uint64_t channel_id, uint64_t sequence_number);
  // Returns the index of the event that the new `event` repeats or copies, or the size of events_.
  size_t find_original(const Event& event, Channel& channel);
  // As find_original, for a copy that a relay delayed or reordered.
  size_t find_late_original(const Event& event, const Channel& channel);

  const pb::Manifest& manifest_;
  PacketMerger merger_;
  MediaContext context_;
  HopFinder hop_finder_;
  std::vector<Event> events_;
  std::map<uint64_t, Channel> channels_;
  std::map<std::pair<uint64_t, uint64_t>, size_t> event_indexes_;  // By channel and event_id.
  std::map<uint64_t, EventEnd> event_ends_;                        // By channel.
  std::map<uint64_t, OpenEvent> open_events_;                      // By channel.
  std::map<std::tuple<uint64_t, uint32_t, uint8_t>, EventStart>
      event_starts_;  // By channel, timestamp and code.
  bool is_truncated_ = false;
};

}  // namespace callcap
