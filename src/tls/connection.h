#pragma once

#include "base/decryption_failure.h"
#include "protocol/captured_packet.h"
#include "protocol/derived_packet.h"
#include "protocol/stream_buffer.h"
#include "tls/record_decryptor.h"

namespace callcap::tls {

// What the connections of one decryptor share.
struct ConnectionContext {
  KeySearch search;
  Timestamp now = 0;
  // Raw IP packets, each with one SIP message or one record that was not decrypted.
  std::vector<CapturedPacket> packets;
  // By cause and hosts.
  std::map<std::pair<DecryptionFailure::Cause, std::array<IpAddress, 2>>, TimeRange> failures;
  uint64_t message_count = 0;
};

// Returns the random value of the ClientHello whose record starts `input`, which can be cut off after it.
std::optional<Random> find_client_random(ByteView input);

// Turns the segments of one TLS connection into SIP messages and failures.
class Connection {
 public:
  Connection() = default;
  // `ends` are ascending.
  explicit Connection(const std::array<Endpoint, 2>& ends) : ends_(ends) {}

  // `sender` is an index in the ends.
  void add_segment(size_t sender, Direction direction, const TcpFields& fields, ByteView payload,
                   ConnectionContext& context);
  // Reports what has timed out, and decrypts the records whose key has come. If `is_final`, everything has
  // timed out.
  void advance_time(bool is_final, ConnectionContext& context);

  // Returns a connection with the same session, which continues at any later segment.
  Connection copy_without_streams(Timestamp now) const;

  // If false, advance_time has no effect.
  bool has_pending_data() const;
  size_t get_buffered_size() const;
  // After a FIN in each direction or a reset, and no data since.
  bool is_closed() const { return flows_[0].is_closed && flows_[1].is_closed; }
  const std::array<Endpoint, 2>& get_ends() const { return ends_; }
  Timestamp get_last_packet_time() const { return last_packet_time_; }
  const Random& get_client_random() const { return session_.client_random; }

  // The state has no key.
  void serialize(auto& archive) {
    archive(ends_, session_, client_index_, flows_[0], flows_[1], last_packet_time_);
  }

 private:
  // A record for which no key is known yet.
  struct WaitingRecord {
    Record record;
    Timestamp time = 0;
    bool may_be_handshake = false;
  };

  // One direction.
  struct Flow {
    RecordReassembler reassembler;
    RecordDecryptor decryptor;
    TcpBuffer plaintext;
    int64_t plaintext_size = 0;    // Of the bytes in `plaintext`.
    Timestamp plaintext_time = 0;  // Since when the first of them waits for the end of a message.
    int64_t output_end = 0;        // The TCP sequence number after the latest derived packet.
    Direction direction = Direction::kUnknown;
    uint8_t handshake_record_count = 0;  // The next encrypted records that can be of a TLS 1.3 handshake.
    bool is_closed = false;
    // These are not saved. The failures of the waiting records are reported already.
    bool has_output = false;
    std::vector<WaitingRecord> waiting_records;
    size_t waiting_size = 0;

    void serialize(auto& archive) {
      archive(reassembler, decryptor, plaintext, plaintext_size, plaintext_time, output_end, direction,
              handshake_record_count, is_closed);
    }
  };

  void add_record(size_t sender, Record record, ConnectionContext& context);
  void read_hello(size_t sender, ByteView handshake);
  // Returns true if `record`, which is encrypted, can be part of the handshake.
  bool count_handshake_record(size_t sender, const Record& record);
  bool has_unsupported_suite(const KeyStore& keys) const;
  RecordDecryptor::Result::Outcome decrypt_record(size_t sender, const Record& record, bool may_be_handshake,
                                                  ConnectionContext& context, bool is_retry = false);
  void retry_waiting_records(size_t sender, ConnectionContext& context);
  // `position` is that of the record that completed `regions`.
  void emit_messages(size_t sender, int64_t position, std::vector<StreamRegion> regions,
                     ConnectionContext& context);
  void emit_payload(size_t sender, int64_t position, ByteView payload, ConnectionContext& context);
  void report_failure(DecryptionFailure::Cause cause, const TimeRange& range,
                      ConnectionContext& context) const;

  std::array<Endpoint, 2> ends_{};
  Session session_;
  uint8_t client_index_ = 0;  // Known if the client random is.
  std::array<Flow, 2> flows_;
  Timestamp last_packet_time_ = 0;
};

}  // namespace callcap::tls
