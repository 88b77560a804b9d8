#pragma once

#include <optional>

#include "base/address.h"
#include "base/time.h"

namespace callcap {

inline constexpr size_t kHepHeaderSize = 6;

// A message that a SIP server copied to a collector with HEP version 1, 2 or 3.
struct HepPacket {
  size_t size = 0;  // Of the whole HEP packet.
  Endpoint source;
  Endpoint destination;
  std::string_view correlation_id;  // Points into the input, as does `payload`.
  std::string_view payload;
  std::string_view compressed_payload;
  std::string_view authentication_key;  // The collector's password.
  bool reveals_media = false;           // `payload` is RTP or a media encryption key.
  bool is_report = false;           // `payload` is a log or a quality report, whatever its text looks like.
  bool is_from_stream = false;      // `payload` may be a segment that starts or ends inside a message.
  bool is_truncated = false;        // The input ends inside `payload`.
  Timestamp time = 0;               // When the sender saw `payload`, on its own clock. 0 if unknown.
  std::string_view unparsed_bytes;  // From the first malformed chunk on, unless that is a cut-off `payload`.
};

// Returns the size in the header, or nothing if `input` does not start with a HEP version 3 header, whose
// identifier is "HEP3" or "EEP1".
std::optional<size_t> get_hep_packet_size(std::string_view input);

// Returns nothing unless `input` is a SIP message in HEP version 1 or 2, which have no size field.
std::optional<HepPacket> parse_legacy_hep_packet(std::string_view input);

// Accepts every version. Returns the chunks up to the first malformed one, and the start of a cut-off
// payload.
std::optional<HepPacket> parse_hep_packet(std::string_view input);

// Points `packet.payload` to `buffer` with the content of the compressed payload, in zlib or gzip format.
// Returns false if that is malformed or exceeds 64 KiB. Has no effect without a compressed payload.
bool decompress_hep_payload(HepPacket& packet, std::string& buffer);

// Returns `payload` in the format and size of the compressed payload of `packet`, with zeros after the end of
// the stream, or nothing if it does not fit.
std::optional<std::string> recompress_hep_payload(const HepPacket& packet, std::string_view payload);

}  // namespace callcap
