#include "codec/payload_decryptor.h"

#include "protocol/srtp.h"

namespace callcap::codec {
namespace {

constexpr size_t kSsrcSize = 4;
constexpr Duration kMinRolloverInterval = 65536 * (10 * kMillisecond);
// Each failed search for a track's key multiplies the number of payloads until the next by this.
constexpr size_t kSearchBackoffFactor = 8;

struct SrtpPacket {
  RtpFixedHeader header;
  ByteView body;
};

struct CipherPosition {
  SrtpCipher* cipher;
  uint32_t extended_sequence_number;
};

SrtpPacket make_packet(const Track& track, const PacketRecord& record, ByteView body) {
  SrtpPacket packet{.body = body};
  std::ranges::copy(ByteView(track.header).last(kSsrcSize),
                    std::ranges::copy(record.rtp_prefix, packet.header.begin()).out);
  return packet;
}

class PayloadDecryptor {
 public:
  PayloadDecryptor(const CallKeys& keys, Derivations& derivations)
      : keys_(keys.keys),
        max_rollover_count_(
            std::clamp<Duration>(1 + keys.age / kMinRolloverInterval, 1, SrtpCipher::kMaxRolloverCount)),
        ciphers_(keys_.size()),
        derivations_(derivations) {}

  // Returns the buffer of the plaintexts, if there are any.
  std::optional<Buffer> decrypt_track(const TrackPayloads& input) {
    size_t size = 0;
    size_t opaque_size = 0;
    for (const DistinctPayload& payload : input.payloads) {
      size += payload.bytes.size();
      opaque_size += payload.section == Section::kOpaque ? payload.bytes.size() : 0;
    }
    if (opaque_size <= size / 2) return std::nullopt;

    Buffer plaintexts(size);
    uint8_t* output = plaintexts.data();
    const std::vector<const PacketRecord*> records = input.list_records();
    std::optional<CipherPosition> previous;
    for (size_t index = 0, next_search = 0, backoff = 1; index < records.size(); ++index) {
      ByteView& bytes = input.payloads[index].bytes;
      const SrtpPacket packet = make_packet(*input.track, *records[index], bytes);
      std::optional<CipherPosition> position;
      if (previous) position = decrypt_near(*previous, packet, output);
      if (!position && index >= next_search) {
        position = decrypt_with_any_key(packet, output);
        if (!position) next_search = index + (backoff *= kSearchBackoffFactor);
      }
      if (!position) continue;
      previous = position;
      add_payload(input.first_index + index, packet.header, *position);
      bytes = {output, bytes.size() - position->cipher->get_trailer_size()};
      output += bytes.size();
    }
    if (!previous) return std::nullopt;
    classify_payloads(input.payloads);
    return plaintexts;
  }

 private:
  SrtpCipher& get_cipher(size_t key_index) {
    std::optional<SrtpCipher>& cipher = ciphers_[key_index];
    return cipher ? *cipher : cipher.emplace(keys_[key_index]);
  }

  static std::optional<CipherPosition> decrypt_near(CipherPosition reference, const SrtpPacket& packet,
                                                    uint8_t* plaintext) {
    const uint32_t number = extend_sequence_number(packet.header, reference.extended_sequence_number);
    if (!reference.cipher->decrypt_body(packet.header, number, packet.body, plaintext)) return std::nullopt;
    return CipherPosition{reference.cipher, number};
  }

  std::optional<CipherPosition> decrypt_with_any_key(const SrtpPacket& packet, uint8_t* plaintext) {
    for (uint32_t rollover_count = 0; rollover_count <= max_rollover_count_; ++rollover_count) {
      const uint32_t number = rollover_count << 16 | load_be16(&packet.header[2]);
      for (size_t index = 0; index < keys_.size(); ++index) {
        if (const auto position = decrypt_near({&get_cipher(index), number}, packet, plaintext))
          return position;
      }
    }
    return std::nullopt;
  }

  void add_payload(uint32_t payload_index, const RtpFixedHeader& header, CipherPosition position) {
    std::vector<EncryptedGroup>& groups = derivations_.encrypted_groups;
    const uint32_t ssrc = load_be32(&header[8]);
    if (std::exchange(last_cipher_, position.cipher) != position.cipher || groups.back().ssrc != ssrc) {
      std::vector<SrtpKey>& keys = derivations_.keys;
      const uint32_t key_index = std::ranges::find(keys, position.cipher->get_key()) - keys.begin();
      if (key_index == keys.size()) keys.push_back(position.cipher->get_key());
      groups.push_back({.key_index = key_index, .ssrc = ssrc});
    }
    EncryptedGroup& group = groups.back();
    group.payload_indexes.push_back(payload_index);
    group.flags.push_back(load_be16(header.data()));
    group.extended_sequence_numbers.push_back(position.extended_sequence_number);
    group.timestamps.push_back(load_be32(&header[4]));
  }

  std::span<const SrtpKey> keys_;
  uint32_t max_rollover_count_;
  std::vector<std::optional<SrtpCipher>> ciphers_;  // By index in `keys_`.
  const SrtpCipher* last_cipher_ = nullptr;         // Of the last group.
  Derivations& derivations_;
};

}  // namespace

std::vector<Buffer> decrypt_payloads(std::span<const TrackPayloads> tracks, const CallKeys& keys,
                                     Derivations& derivations) {
  if (keys.keys.empty()) return {};
  std::vector<Buffer> buffers;
  PayloadDecryptor decryptor(keys, derivations);
  for (const TrackPayloads& track : tracks) {
    if (std::optional<Buffer> buffer = decryptor.decrypt_track(track)) buffers.push_back(*std::move(buffer));
  }
  return buffers;
}

}  // namespace callcap::codec
