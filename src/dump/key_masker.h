#pragma once

#include <map>
#include <set>

#include "fragment/fragment.h"
#include "protocol/message_extractor.h"

// Replaces the media keys in SDP ("a=crypto", "a=key-mgmt" and "k="), and the DTMF digits in SIP bodies and
// relay control, by as many 'X' characters.
namespace callcap {

std::string mask_media_keys(std::string_view message);

// Masks the keys in the signaling tracks of a call, also where a key is divided among IP fragments or TCP
// segments, or is inside a masked WebSocket frame. Checksums are not updated.
class KeyMasker : private MessageSink {
 public:
  // Takes the slices in increasing order, and an empty one at the end. Returns the previous slice, because a
  // message can continue in the next.
  std::vector<Fragment> exchange_slice(std::vector<Fragment> fragments);

 private:
  // The text to find, and the size of its leading context, which stays readable.
  using Secrets = std::set<std::pair<std::string, size_t>>;

  void add_secrets(std::string_view text);
  void collect_keys(const Fragment& fragment, const Track& track);
  void mask_fragment(Fragment& fragment) const;

  MessageResult handle_message(const TransportMessage& message) override;
  void handle_packet(const MessageOwner& /*owner*/, CapturedPacket /*packet*/,
                     bool /*is_reframed*/) override {}
  void handle_other_datagram(Datagram /*datagram*/) override {}
  void handle_overflow(const Overflow& /*overflow*/) override {}

  std::map<std::pair<std::string, CaptureInterface>, MessageExtractor> extractors_;
  Secrets keys_;           // Of the latest slice.
  Secrets previous_keys_;  // Of `previous_slice_`.
  std::vector<Fragment> previous_slice_;
};

}  // namespace callcap
