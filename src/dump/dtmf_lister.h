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
    size_t next_index = 0;     // In events_. A channel normally carries its events in their original order.
    Timestamp copy_end = 0;    // Of its latest event, if that is a copy.
    std::set<size_t> indexes;  // In events_, of all that it carried.
    std::set<uint64_t> input_channels;  // Those whose events it is known to pass on.
  };

  void add_packet(const MergedPacket& packet);
  void add_message(Timestamp time, std::string_view text);
  // The packets of one event on one channel have the same `event_id`.
  void add_event(const Event& event, uint64_t event_id);
  // Returns the index of the event that the new `event` copies, or the size of events_.
  size_t find_original(const Event& event, const Channel& channel);
  // As find_original, for a copy that a relay delayed or reordered.
  size_t find_late_original(const Event& event, const Channel& channel);

  const pb::Manifest& manifest_;
  PacketMerger merger_;
  MediaContext context_;
  HopFinder hop_finder_;
  std::vector<Event> events_;
  std::map<uint64_t, Channel> channels_;
  std::map<std::pair<uint64_t, uint64_t>, size_t> event_indexes_;  // By channel and event_id.
  std::map<uint64_t, RtpDigitDecoder> rtp_decoders_;               // By channel, as is `info_decoders_`.
  std::map<uint64_t, InfoDigitDecoder> info_decoders_;
  bool is_truncated_ = false;
};

}  // namespace callcap
