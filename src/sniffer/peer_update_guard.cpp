#include "sniffer/peer_update_guard.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"

namespace callcap {
namespace {

// By this time after the first poll, the senders have repeated their unacknowledged updates.
constexpr Duration kRedeliveryDuration = 4 * kSecond;

}  // namespace

std::vector<std::string> PeerUpdateGuard::filter_updates(CaptureInput& input) {
  if (!first_poll_time_) guard_.start_activity();
  first_poll_time_ = first_poll_time_.value_or(input.now);
  if (input.now > *first_poll_time_ + kRedeliveryDuration) guard_.finish_activity();
  if (!guard_.is_counting()) return {};

  // A sender's updates in one poll share the position of the first.
  std::map<std::string, std::string> sender_positions;
  for (const pb::PeerUpdate& update : input.peer_updates) {
    if (const auto [entry, is_new] = sender_positions.try_emplace(update.sender()); is_new)
      entry->second = fmt::format("{:016x}-{}", hash_text(update.sender()), update.watermark());
  }
  std::vector<std::string> positions;
  for (const auto& [sender, position] : sender_positions) {
    // The process that skips the rings still gets the updates, because the packets may be the cause.
    if (guard_.get_crash_count(position) <= CrashGuard::kMaxCrashCount) {
      positions.push_back(position);
      continue;
    }
    spdlog::error("discarding updates from {}, at which the process crashed repeatedly", sender);
    input.skipped_update_count += std::erase_if(
        input.peer_updates, [&](const pb::PeerUpdate& update) { return update.sender() == sender; });
  }
  return positions;
}

}  // namespace callcap
