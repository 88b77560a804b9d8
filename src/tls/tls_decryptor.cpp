#include "tls/tls_decryptor.h"

#include <set>

#include "fragment/archive.h"
#include "protocol/expiring_map.h"
#include "protocol/key_hash.h"
#include "protocol/unreadable_signaling.h"
#include "tls/connection.h"

namespace callcap {
namespace {

using tls::Connection;

constexpr size_t kMaxConnectionCount = 200'000;
constexpr size_t kMaxBufferedSize = size_t{128} << 20;
constexpr Duration kIdleTimeout = kDay;
// For the retransmissions after the close.
constexpr Duration kClosedTimeout = 10 * kSecond;
// About a tenth of a core.
constexpr int64_t kTrialsPerMillisecond = 50;
constexpr int64_t kMaxTrialBudget = 100'000;

}  // namespace

class TlsDecryptor::Implementation {
 public:
  Implementation(std::vector<uint16_t> ports, uint16_t derived_interface_index, uint64_t hash_key)
      : ports_(std::move(ports)), derived_interface_index_(derived_interface_index), hash_key_(hash_key) {
    ports_.push_back(kSipOverTlsPort);
  }

  void add_keys(std::string_view lines) {
    // The key of a restored connection can be followed by more keys than the store holds.
    if (std::exchange(has_restored_connections_, false)) {
      keys_.release_sessions();
      connections_.visit_values(
          [&](const Connection& connection) { keys_.retain_session(connection.get_client_random()); });
    }
    keys_.add_lines(lines);
  }

  std::span<Observation> decrypt_packets(std::span<const Observation> observations,
                                         std::span<const CaptureInterface> interfaces) {
    clear_output();
    for (const Observation& observation : observations) {
      if (!add_packet(observation, interfaces[observation.interface_index].link_type))
        output_.push_back(observation);
      append_derived_packets();
    }
    return output_;
  }

  std::span<Observation> advance_time(Timestamp time, bool is_final) {
    clear_output();
    context_.now = std::max(context_.now, time);
    int64_t& budget = context_.search.trial_budget;
    const Duration elapsed = std::min(context_.now - std::exchange(budget_time_, context_.now), kMinute);
    budget = std::min(std::max<int64_t>(budget, 0) + elapsed * kTrialsPerMillisecond / kMillisecond,
                      kMaxTrialBudget);
    for (const uint64_t key : std::exchange(active_keys_, {})) {
      Connection* connection = connections_.find_value(key);
      if (!connection) continue;
      if (connection->is_closed() && context_.now >= connection->get_last_packet_time() + kClosedTimeout) {
        remove_connection(key);
      } else if (connection->has_pending_data()) {
        update_connection(key, *connection, [&] { connection->advance_time(is_final, context_); });
      } else if (connection->is_closed()) {
        active_keys_.insert(key);
      }
    }
    while (connections_.has_expired_value(context_.now))
      remove_connection(connections_.get_oldest_entry().first);
    append_derived_packets();
    return output_;
  }

  std::vector<DecryptionFailure> take_failures() {
    std::vector<DecryptionFailure> failures;
    for (const auto& [key, range] : std::exchange(context_.failures, {}))
      failures.push_back({key.first, key.second, range});
    return failures;
  }

  TlsStatistics get_statistics() const {
    return {context_.message_count, connections_.size(), keys_.get_sessions().size()};
  }

  // Each entry is a key, whether the connection exists, and then its state.
  Bytes save_connections(bool saves_all) {
    Bytes state;
    ArchiveWriter archive(state);
    if (saves_all) {
      connections_.visit_values(
          [&](const Connection& connection) { archive(make_key(connection.get_ends()), true, connection); });
      changed_keys_.clear();
    }
    for (const uint64_t key : std::exchange(changed_keys_, {})) {
      const Connection* connection = connections_.find_value(key);
      archive(key, connection != nullptr);
      if (connection) archive(*connection);
    }
    return state;
  }

  bool restore_connections(ByteView state) {
    has_restored_connections_ = true;
    for (ArchiveReader archive(state); !archive.is_at_end();) {
      uint64_t key = 0;
      bool exists = false;
      Connection restored;
      archive(key, exists);
      if (exists) archive(restored);
      if (archive.has_failed()) return false;
      if (connections_.find_value(key)) buffered_size_ -= connections_.take_value(key).get_buffered_size();
      if (!exists) continue;
      Connection& connection = connections_.refresh_value(key, restored.get_last_packet_time());
      update_connection(key, connection, [&] { connection = std::move(restored); });
    }
    return true;
  }

  void clear_connections() {
    connections_ = {kIdleTimeout, kMaxConnectionCount};
    buffered_size_ = 0;
    context_.now = budget_time_ = 0;
  }

  void restart_streams(Timestamp now) {
    std::vector<Connection> restarted;
    connections_.visit_values([&](const Connection& connection) {
      if (!connection.is_closed()) restarted.push_back(connection.copy_without_streams(now));
    });
    clear_connections();
    for (Connection& connection : restarted) {
      const uint64_t key = make_key(connection.get_ends());
      connections_.refresh_value(key, now) = std::move(connection);
    }
  }

 private:
  uint64_t make_key(const std::array<Endpoint, 2>& ends) const { return hash_values(hash_key_, ends); }

  void clear_output() {
    output_.clear();
    frames_.clear();
  }

  void append_derived_packets() {
    for (CapturedPacket& packet : context_.packets) {
      output_.push_back({packet.time, frames_.emplace_back(std::move(packet.frame)), 0,
                         derived_interface_index_, packet.direction});
    }
    context_.packets.clear();
  }

  // Returns false unless the packet is of a TLS connection.
  bool add_packet(const Observation& observation, uint16_t link_type) {
    context_.now = std::max(context_.now, observation.time);
    DecodedPacket packet;
    if (decode_frame(link_type, observation.frame, packet) != DecodeResult::kDecoded ||
        packet.protocol != kProtocolTcp || packet.is_fragment() ||
        std::ranges::none_of(ports_, [&](uint16_t port) { return packet.has_port(port); }))
      return false;
    const uint8_t* header = &observation.frame[packet.transport_offset];
    TcpFields fields = {load_be32(header + 4), load_be32(header + 8), header[13]};
    const std::array ends = {std::min(packet.source, packet.destination),
                             std::max(packet.source, packet.destination)};
    const uint64_t key = make_key(ends);
    const bool is_syn = fields.flags & kTcpSyn;
    const Connection* known = connections_.find_value(key);
    const size_t proxy_header_size = get_proxy_header_size(as_text(packet.payload));
    const ByteView payload = packet.payload.subspan(proxy_header_size);
    fields.sequence_number += is_syn + proxy_header_size;
    if (known && ((is_syn && !(fields.flags & kTcpAck)) || starts_other_session(*known, payload))) {
      remove_connection(key);
      known = nullptr;
    }
    if (!known && tls::get_record_size(payload) == 0) return false;

    Connection& connection = connections_.refresh_value(key, context_.now);
    if (!known) connection = Connection(ends);
    update_connection(key, connection, [&] {
      const size_t sender = packet.source != ends[0];
      connection.add_segment(sender, observation.direction, fields, payload, context_);
      // The part beyond the snapshot length was sent too.
      if (packet.missing_size != 0) {
        fields.sequence_number += payload.size() + packet.missing_size;
        connection.add_segment(sender, observation.direction, fields, {}, context_);
      }
      if (buffered_size_ + connection.get_buffered_size() > kMaxBufferedSize)
        connection.advance_time(/*is_final=*/true, context_);
    });
    if (connections_.is_over_capacity()) remove_connection(connections_.get_oldest_entry().first);
    return true;
  }

  static bool starts_other_session(const Connection& connection, ByteView payload) {
    const std::optional<tls::Random> random = tls::find_client_random(payload);
    return random && connection.get_client_random() != tls::Random{} &&
           *random != connection.get_client_random();
  }

  void update_connection(uint64_t key, const Connection& connection, const auto& update) {
    buffered_size_ -= connection.get_buffered_size();
    update();
    buffered_size_ += connection.get_buffered_size();
    if (connection.has_pending_data() || connection.is_closed()) active_keys_.insert(key);
    mark_changed(key);
  }

  void remove_connection(uint64_t key) {
    Connection connection = connections_.take_value(key);
    buffered_size_ -= connection.get_buffered_size();
    connection.advance_time(/*is_final=*/true, context_);
    active_keys_.erase(key);
    mark_changed(key);
  }

  // The limit applies if the caller saves no state.
  void mark_changed(uint64_t key) {
    if (changed_keys_.size() < 2 * kMaxConnectionCount) changed_keys_.insert(key);
  }

  std::vector<uint16_t> ports_;
  const uint16_t derived_interface_index_;
  const uint64_t hash_key_;
  tls::KeyStore keys_;
  tls::ConnectionContext context_{.search = {keys_, kMaxTrialBudget}};
  Timestamp budget_time_ = 0;
  ExpiringMap<Connection> connections_{kIdleTimeout, kMaxConnectionCount};
  size_t buffered_size_ = 0;
  bool has_restored_connections_ = false;  // Since the last keys.
  std::set<uint64_t> active_keys_;         // Of the connections that have pending data or are closed.
  std::set<uint64_t> changed_keys_;
  std::vector<Observation> output_;
  std::vector<Bytes> frames_;  // Of the derived packets in `output_`.
};

TlsDecryptor::TlsDecryptor(std::vector<uint16_t> ports, uint16_t derived_interface_index, uint64_t hash_key)
    : implementation_(std::make_unique<Implementation>(std::move(ports), derived_interface_index, hash_key)) {
}

TlsDecryptor::~TlsDecryptor() = default;

void TlsDecryptor::add_keys(std::string_view lines) { implementation_->add_keys(lines); }

std::span<Observation> TlsDecryptor::decrypt_packets(std::span<const Observation> observations,
                                                     std::span<const CaptureInterface> interfaces) {
  return implementation_->decrypt_packets(observations, interfaces);
}

std::span<Observation> TlsDecryptor::advance_time(Timestamp time) {
  return implementation_->advance_time(time, /*is_final=*/false);
}

std::span<Observation> TlsDecryptor::finish_input() {
  return implementation_->advance_time(0, /*is_final=*/true);
}

std::vector<DecryptionFailure> TlsDecryptor::take_failures() { return implementation_->take_failures(); }

TlsStatistics TlsDecryptor::get_statistics() const { return implementation_->get_statistics(); }

Bytes TlsDecryptor::save_connections(bool saves_all) { return implementation_->save_connections(saves_all); }

bool TlsDecryptor::restore_connections(ByteView state) { return implementation_->restore_connections(state); }

void TlsDecryptor::clear_connections() { implementation_->clear_connections(); }

void TlsDecryptor::restart_streams(Timestamp now) { implementation_->restart_streams(now); }

}  // namespace callcap
