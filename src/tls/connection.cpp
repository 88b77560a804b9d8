#include "tls/connection.h"

#include <fmt/core.h>

#include "base/range_algebra.h"
#include "protocol/sip.h"

namespace callcap::tls {
namespace {

using Cause = DecryptionFailure::Cause;
using Outcome = RecordDecryptor::Result::Outcome;

enum HandshakeType : uint8_t { kClientHello = 1, kServerHello = 2 };

// After the type, the length and the version of a hello message.
constexpr size_t kRandomOffset = 6;
constexpr size_t kSessionIdOffset = kRandomOffset + sizeof(Random);
// Certificate, CertificateVerify and Finished.
constexpr uint8_t kClientHandshakeRecordCount = 3;
// The same, EncryptedExtensions, CertificateRequest and the further records of a long certificate chain.
constexpr uint8_t kServerHandshakeRecordCount = 8;
// With CCM_8, SHA-256 and SHA-384.
constexpr std::array<size_t, 3> kFinishedRecordSizes = {50, 58, 74};
// A smaller record holds no SIP message, so the engine would ignore it.
constexpr size_t kMinPassedRecordSize = 150;
constexpr Duration kKeyTimeout = 5 * kSecond;
constexpr Duration kMessageTimeout = 8 * kSecond;
constexpr size_t kMaxWaitingSize = 1 << 20;
constexpr size_t kWaitingRecordOverhead = 96;

bool starts_with_hello(ByteView handshake, HandshakeType type) {
  return handshake.size() >= kSessionIdOffset && handshake[0] == type && handshake[1] == 0 &&
         handshake[4] == 3 && handshake[5] <= 3;
}

// A message over WebSocket may lack the header, which a TCP stream needs.
void add_content_length(std::string& text) {
  const SipMessage message = parse_sip_message(text).value();
  if (message.content_length || message.body.empty()) return;
  text.insert(text.find('\n') + 1, fmt::format("Content-Length: {}\r\n", message.body.size()));
}

}  // namespace

std::optional<Random> find_client_random(ByteView input) {
  if (get_record_size(input) == 0 || input[0] != kHandshake ||
      !starts_with_hello(input.subspan(kHeaderSize), kClientHello))
    return std::nullopt;
  return load_unaligned<Random>(&input[kHeaderSize + kRandomOffset]);
}

void Connection::add_segment(size_t sender, Direction direction, const TcpFields& fields, ByteView payload,
                             ConnectionContext& context) {
  Flow& flow = flows_[sender];
  Flow& reverse_flow = flows_[1 - sender];
  last_packet_time_ = context.now;
  if (fields.flags & kTcpReset) {
    flow.is_closed = reverse_flow.is_closed = true;
    return;
  }
  flow.is_closed = (fields.flags & kTcpFin) || (flow.is_closed && payload.empty());
  if (fields.flags & kTcpAck)
    reverse_flow.reassembler.add_acknowledgement(fields.acknowledgement_number, context.now);
  if (!payload.empty()) flow.direction = direction;
  for (Record& record : flow.reassembler.add_segment(fields.sequence_number, payload, context.now))
    add_record(sender, std::move(record), context);
}

void Connection::read_hello(size_t sender, ByteView handshake) {
  if (starts_with_hello(handshake, kClientHello)) {
    session_.client_random = load_unaligned<Random>(&handshake[kRandomOffset]);
    client_index_ = sender;
  }
  if (!starts_with_hello(handshake, kServerHello) || handshake.size() == kSessionIdOffset) return;
  const size_t suite_offset = kSessionIdOffset + 1 + handshake[kSessionIdOffset];
  if (handshake.size() < suite_offset + 2) return;
  session_.server_random = load_unaligned<Random>(&handshake[kRandomOffset]);
  session_.suite_id = load_be16(&handshake[suite_offset]);
  client_index_ = 1 - sender;
  if (!is_tls13_suite(session_.suite_id)) return;
  flows_[sender].handshake_record_count = kServerHandshakeRecordCount;
  flows_[client_index_].handshake_record_count = kClientHandshakeRecordCount;
}

bool Connection::count_handshake_record(size_t sender, const Record& record) {
  uint8_t& count = flows_[sender].handshake_record_count;
  if (count == 0) return false;
  --count;
  if (sender != client_index_) return true;
  // The client has the whole handshake of the server, and ends its own with a Finished message.
  flows_[1 - sender].handshake_record_count = 0;
  if (std::ranges::count(kFinishedRecordSizes, record.bytes.size()) != 0) count = 0;
  return true;
}

bool Connection::has_unsupported_suite(const KeyStore& keys) const {
  const SessionSecrets* secrets =
      session_.suite_id == 0 ? keys.find_secrets(session_.client_random) : nullptr;
  const uint16_t suite_id = (secrets ? secrets->session : session_).suite_id;
  return suite_id != 0 && !find_cipher_suite(suite_id);
}

void Connection::add_record(size_t sender, Record record, ConnectionContext& context) {
  Flow& flow = flows_[sender];
  if (record.bytes[0] != kApplicationData) {
    // Up to TLS 1.2, a renegotiation and an alert are encrypted, and have their own content types.
    if (!flow.decryptor.is_synchronized() ||
        decrypt_record(sender, record, false, context) != Outcome::kDecrypted)
      read_hello(sender,
                 record.bytes[0] == kHandshake ? ByteView(record.bytes).subspan(kHeaderSize) : ByteView());
    return;
  }
  const bool may_be_handshake = count_handshake_record(sender, record);
  // The records of TLS 1.2 and 1.3 have the version 3.3.
  const bool is_unsupported = record.bytes[2] != 3 || has_unsupported_suite(context.search.keys);
  if (!is_unsupported && !may_be_handshake && session_.client_random == Random{}) {
    if (const auto found = flow.decryptor.find_session(record, session_, context.search)) {
      session_ = found->session;
      client_index_ = found->is_client ? sender : 1 - sender;
      retry_waiting_records(1 - sender, context);
    }
  }
  retry_waiting_records(sender, context);
  const Outcome outcome = decrypt_record(sender, record, may_be_handshake, context);
  if (outcome == Outcome::kDecrypted) return;
  if (!may_be_handshake) {
    report_failure(is_unsupported ? Cause::kUnsupported : Cause::kMissingKey, {context.now, context.now + 1},
                   context);
    if (record.bytes.size() >= kMinPassedRecordSize)
      emit_payload(sender, record.position, record.bytes, context);
  }
  if (outcome != Outcome::kNoKey || is_unsupported || flow.waiting_size > kMaxWaitingSize) return;
  flow.waiting_size += record.bytes.size() + kWaitingRecordOverhead;
  flow.waiting_records.push_back({std::move(record), context.now, may_be_handshake});
}

Outcome Connection::decrypt_record(size_t sender, const Record& record, bool may_be_handshake,
                                   ConnectionContext& context, bool is_retry) {
  Flow& flow = flows_[sender];
  // The waiting records are in the order of their arrival.
  const int64_t complete_position = is_retry ? INT64_MIN : flow.reassembler.get_base_position();
  const RecordDecryptor::Result result = flow.decryptor.decrypt_record(
      record, session_, {sender == client_index_, may_be_handshake, complete_position}, context.search);
  if (result.outcome != Outcome::kDecrypted) return result.outcome;
  flow.handshake_record_count = 0;
  if (result.content_type == kHandshake) read_hello(sender, result.content);
  const std::string_view data = result.content_type == kApplicationData ? as_text(result.content) : "";
  // A late record without data can be between two parts of a message.
  if (data.empty() && result.removed_position_count == 0) return result.outcome;
  if (is_compressed_websocket_frame(data))
    report_failure(Cause::kUnsupported, {context.now, context.now + 1}, context);
  if (result.removed_position_count != 0)
    flow.plaintext.remove_positions(result.position, result.removed_position_count);
  if (flow.plaintext_size == 0) flow.plaintext_time = context.now;
  flow.plaintext_size += std::ssize(data);
  const int64_t first_position = flow.plaintext.get_first_position();
  std::vector<StreamRegion> regions;
  flow.plaintext.add_bytes(result.position, data, regions);
  emit_messages(sender, record.position, std::move(regions), context);
  // A later message does not extend the timeout of the bytes before it.
  if (flow.plaintext.get_first_position() > first_position) flow.plaintext_time = context.now;
  return result.outcome;
}

void Connection::retry_waiting_records(size_t sender, ConnectionContext& context) {
  Flow& flow = flows_[sender];
  auto waiting = flow.waiting_records.begin();
  for (; waiting != flow.waiting_records.end(); ++waiting) {
    const Outcome outcome =
        decrypt_record(sender, waiting->record, waiting->may_be_handshake, context, /*is_retry=*/true);
    if (outcome == Outcome::kNoKey && context.now < waiting->time + kKeyTimeout) break;
    if (outcome == Outcome::kDecrypted)
      report_failure(Cause::kLateKey, {waiting->time, context.now + 1}, context);
    flow.waiting_size -= waiting->record.bytes.size() + kWaitingRecordOverhead;
  }
  flow.waiting_records.erase(flow.waiting_records.begin(), waiting);
}

void Connection::emit_messages(size_t sender, int64_t position, std::vector<StreamRegion> regions,
                               ConnectionContext& context) {
  Flow& flow = flows_[sender];
  for (StreamRegion& region : regions) {
    flow.plaintext_size -= std::min(flow.plaintext_size, region.end - region.begin);
    if (region.kind == StreamRegion::Kind::kUnscanned ||
        region.kind == StreamRegion::Kind::kIncompleteMessage)
      report_failure(Cause::kIncompleteRecord, {flow.plaintext_time, context.now + 1}, context);
    if (!starts_with_sip_message(region.payload)) continue;
    if (region.kind == StreamRegion::Kind::kMessage) add_content_length(region.payload);
    ++context.message_count;
    emit_payload(sender, position, as_bytes(region.payload), context);
  }
}

// Two nodes that capture a message give it the same sequence number, that of its record, if they can. One
// number stays unused between two payloads, so that an incomplete message is never continued by another.
void Connection::emit_payload(size_t sender, int64_t position, ByteView payload, ConnectionContext& context) {
  Flow& flow = flows_[sender];
  const auto emit_packet = [&](uint8_t flags, ByteView part) {
    const TcpFields fields = {.sequence_number = static_cast<uint32_t>(flow.output_end), .flags = flags};
    context.packets.push_back({.time = context.now,
                               .frame = build_tcp_packet(ends_[sender], ends_[1 - sender], fields, part),
                               .direction = flow.direction,
                               .link_type = kLinkTypeRawIp});
    flow.output_end += std::ssize(part);
  };
  flow.output_end = std::max(flow.output_end + 1, position);
  // An earlier process or connection can have used the same numbers.
  if (!std::exchange(flow.has_output, true)) emit_packet(kTcpSyn, {});
  for (size_t offset = 0; offset < payload.size(); offset += kMaxDerivedPayloadSize)
    emit_packet(kTcpPush, payload.subspan(offset, std::min(kMaxDerivedPayloadSize, payload.size() - offset)));
}

void Connection::report_failure(Cause cause, const TimeRange& range, ConnectionContext& context) const {
  TimeRange& merged = context.failures[{cause, {ends_[0].address, ends_[1].address}}];
  merged = enclose_ranges(merged, range);
}

void Connection::advance_time(bool is_final, ConnectionContext& context) {
  for (const size_t sender : {client_index_ + 0, 1 - client_index_}) {
    Flow& flow = flows_[sender];
    retry_waiting_records(sender, context);
    const std::optional<RecordReassembler::Loss> loss = flow.reassembler.take_loss(context.now, is_final);
    if (loss) {
      const bool has_key =
          flow.decryptor.is_synchronized() || context.search.keys.find_secrets(session_.client_random);
      report_failure(loss->is_received && has_key ? Cause::kLostSegment : Cause::kIncompleteRecord,
                     loss->range, context);
    }
    if (flow.plaintext_size > 0 &&
        (is_final || loss || context.now >= flow.plaintext_time + kMessageTimeout)) {
      std::vector<StreamRegion> regions;
      // On a busy connection, the later bytes can be a message that is still arriving.
      const int64_t first_position = std::min(flow.plaintext.get_first_position(), INT64_MAX - 1);
      flow.plaintext.flush_before(is_final || loss ? INT64_MAX : first_position + 1, regions);
      emit_messages(sender, 0, std::move(regions), context);
      if (flow.plaintext.get_first_position() == INT64_MAX) flow.plaintext_size = 0;
    }
    if (is_final) {
      flow.waiting_records = {};
      flow.waiting_size = 0;
    }
  }
}

Connection Connection::copy_without_streams(Timestamp now) const {
  Connection copy(ends_);
  copy.session_ = session_;
  copy.client_index_ = client_index_;
  copy.last_packet_time_ = now;
  for (size_t index = 0; index < flows_.size(); ++index)
    copy.flows_[index].decryptor = flows_[index].decryptor.copy_without_position();
  return copy;
}

bool Connection::has_pending_data() const {
  return std::ranges::any_of(flows_, [](const Flow& flow) {
    return flow.reassembler.is_incomplete() || flow.plaintext_size > 0 || !flow.waiting_records.empty();
  });
}

size_t Connection::get_buffered_size() const {
  size_t size = 0;
  for (const Flow& flow : flows_)
    size += flow.reassembler.get_buffered_size() + flow.plaintext_size + flow.waiting_size;
  return size;
}

}  // namespace callcap::tls
