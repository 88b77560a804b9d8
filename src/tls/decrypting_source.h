#pragma once

#include "base/packet_source.h"
#include "tls/connection_journal.h"
#include "tls/key_log_reader.h"
#include "tls/tls_decryptor.h"

namespace callcap {

// The packets of another source, with SIP over TLS in plain text. It precedes the ring spill and the capture
// log, so those hold no key and a replay needs none.
class DecryptingSource final : public PacketSource {
 public:
  // Describes the time since the previous report.
  struct Report {
    TlsStatistics statistics;  // Since the start.
    std::array<uint64_t, DecryptionFailure::kCauseCount> failure_counts{};
    std::array<DecryptionFailure, DecryptionFailure::kCauseCount> last_failures;
    Status key_log_status;  // Of the latest poll.
  };

  // `source` and `disk` must outlive the object. See TlsDecryptor for `ports` and `hash_key`.
  DecryptingSource(PacketSource& source, Disk& disk, const std::vector<std::filesystem::path>& key_logs,
                   std::vector<uint16_t> ports, uint64_t hash_key);

  // These two are thread-safe. The next poll uses the keys.
  void add_keys(std::string lines);
  Report take_report();

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  bool seek_position(std::string_view position) override;
  Timestamp get_start_time() const override { return source_.get_start_time(); }
  PollResult poll_packets(Timestamp until, const Consumer& consumer) override;
  void release_position(std::string_view position) override { source_.release_position(position); }
  void update_filters(std::span<const FilterUpdate> updates) override { source_.update_filters(updates); }
  bool remove_stale_filters() override { return source_.remove_stale_filters(); }

 private:
  void restore_connections(Timestamp now);
  Status read_keys();
  void save_connections(std::string_view position, Timestamp time);

  PacketSource& source_;
  std::vector<CaptureInterface> interfaces_;  // Those of `source_`, and that of the derived packets.
  TlsDecryptor decryptor_;
  std::vector<KeyLogReader> key_logs_;
  ConnectionJournal journal_;
  std::string sought_position_;
  std::optional<Timestamp> watermark_;  // Of the latest poll since the start or a seek.

  std::mutex mutex_;  // Guards the remaining members.
  std::vector<std::string> added_keys_;
  Report report_;
};

}  // namespace callcap
