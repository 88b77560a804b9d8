#include "tls/decrypting_source.h"

#include "protocol/derived_packet.h"

namespace callcap {

DecryptingSource::DecryptingSource(PacketSource& source, Disk& disk,
                                   const std::vector<std::filesystem::path>& key_logs,
                                   std::vector<uint16_t> ports, uint64_t hash_key)
    : source_(source),
      interfaces_(source.get_interfaces()),
      decryptor_(std::move(ports), interfaces_.size(), hash_key),
      key_logs_(key_logs.begin(), key_logs.end()),
      journal_(disk) {
  interfaces_.push_back({std::string(kDecryptedInterfaceName), kLinkTypeRawIp});
}

void DecryptingSource::add_keys(std::string lines) {
  const std::lock_guard lock(mutex_);
  added_keys_.push_back(std::move(lines));
}

DecryptingSource::Report DecryptingSource::take_report() {
  const std::lock_guard lock(mutex_);
  const Report report = report_;
  report_.failure_counts = {};
  return report;
}

bool DecryptingSource::seek_position(std::string_view position) {
  const bool is_found = source_.seek_position(position);
  sought_position_ = is_found ? position : "";
  watermark_.reset();
  return is_found;
}

void DecryptingSource::restore_connections(Timestamp now) {
  const ConnectionJournal::States loaded = journal_.load_states(sought_position_);
  decryptor_.clear_connections();
  if (!std::ranges::all_of(loaded.states,
                           [&](ByteView state) { return decryptor_.restore_connections(state); }))
    decryptor_.clear_connections();
  // The downtime is a loss of its own, and a reboot resets the clock.
  if (sought_position_.empty() || loaded.time > now + kMinute) decryptor_.restart_streams(now);
  save_connections(sought_position_, std::min(loaded.time, now));
}

Status DecryptingSource::read_keys() {
  // Bounds the duration of a poll. A new process must have all keys before it reads a record.
  const size_t max_size = watermark_ ? 8 << 20 : SIZE_MAX;
  Status status;
  for (KeyLogReader& reader : key_logs_)
    status.Update(reader.read_lines([&](std::string_view lines) { decryptor_.add_keys(lines); }, max_size));
  std::unique_lock lock(mutex_);
  const std::vector<std::string> added_keys = std::exchange(added_keys_, {});
  lock.unlock();
  for (const std::string& lines : added_keys) decryptor_.add_keys(lines);
  return status;
}

void DecryptingSource::save_connections(std::string_view position, Timestamp time) {
  const bool is_snapshot = journal_.needs_snapshot(time);
  journal_.append_state(position, time, is_snapshot, decryptor_.save_connections(is_snapshot));
}

PollResult DecryptingSource::poll_packets(Timestamp until, const Consumer& consumer) {
  if (!watermark_) restore_connections(until);
  Status key_log_status = read_keys();
  const auto pass_packets = [&](std::span<Observation> observations) {
    if (!observations.empty()) consumer(observations);
  };
  // A message whose key came late precedes the packets of this poll, which can include the reaction to it.
  if (watermark_ && *watermark_ < until) pass_packets(decryptor_.advance_time(*watermark_));
  PollResult result = source_.poll_packets(until, [&](std::span<Observation> observations) {
    pass_packets(decryptor_.decrypt_packets(observations, interfaces_));
  });
  watermark_ = result.watermark;
  result.decryption_failures = decryptor_.take_failures();
  save_connections(result.position, result.watermark);

  const std::lock_guard lock(mutex_);
  report_.statistics = decryptor_.get_statistics();
  report_.key_log_status = std::move(key_log_status);
  for (const DecryptionFailure& failure : result.decryption_failures) {
    ++report_.failure_counts[static_cast<size_t>(failure.cause)];
    report_.last_failures[static_cast<size_t>(failure.cause)] = failure;
  }
  return result;
}

}  // namespace callcap
