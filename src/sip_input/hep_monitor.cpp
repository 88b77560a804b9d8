#include "sip_input/hep_monitor.h"

#include "protocol/key_hash.h"

namespace callcap {
namespace {

// An older timestamp is that of a clock that was never set.
constexpr Duration kMaxDelay = kDay;
// A server can read a record this long after its capture, or send one this long after its copy.
constexpr Duration kMatchTimeout = kSecond;
// A sender, or a hop of it, that has had no copy for this time is no longer in use.
constexpr Duration kSenderLifetime = kHour;
constexpr size_t kMaxSenderCount = 4096;

}  // namespace

uint32_t HepMonitor::make_sender_key(const IpAddress& sender) const {
  return hash_values(hash_key_, sender) | 1;
}

uint64_t HepMonitor::make_hop_key(const HostPair& hosts, bool is_encrypted) const {
  const auto [first, second] = std::minmax(hosts.source, hosts.destination);
  return hash_values(hash_key_, first, second, is_encrypted);
}

bool HepMonitor::is_captured(const HostPair& hosts, bool is_encrypted) const {
  return captured_hops_.find_value(make_hop_key(hosts, is_encrypted)) != nullptr;
}

void HepMonitor::add_tls_record(const HostPair& hosts, bool is_local, uint32_t size, Timestamp now) {
  captured_hops_.refresh_value(make_hop_key(hosts, /*is_encrypted=*/true), now);
  const CopyMatcher::Item record = {hosts, now, size, CopyMatcher::Kind::kRecord};
  const auto expect_copy = [&](const IpAddress& address) {
    const auto entry = senders_.find(make_sender_key(address));
    if (entry != senders_.end()) entry->second.encrypted_messages.add_item(record);
    return entry != senders_.end();
  };
  if (is_local && !expect_copy(kLocalSender)) early_records_.add_item(record);
  expect_copy(hosts.source);
  expect_copy(hosts.destination);
}

void HepMonitor::add_plain_message(const HostPair& hosts, bool is_encrypted, Timestamp now) {
  captured_hops_.refresh_value(make_hop_key(hosts, is_encrypted), now);
}

// The sender's clock is this machine's, or one that follows the same source as the cluster.
std::optional<Timestamp> HepMonitor::find_send_time(Timestamp timestamp, Timestamp now) const {
  for (const Timestamp time : {timestamp - clock_offset_, timestamp}) {
    if (std::abs(now - time) <= kMaxOnTimeDelay) return std::min(time, now);
  }
  return std::nullopt;
}

bool HepMonitor::match_copy(Sender& sender, const Copy& copy, Timestamp now) const {
  CopyMatcher& matcher = copy.is_encrypted ? sender.encrypted_messages : sender.plain_messages;
  const bool follows_record =
      copy.sender == kLocalSender && copy.is_received && is_captured(copy.hosts, copy.is_encrypted);
  return !matcher.add_item({copy.hosts, now, copy.size, CopyMatcher::Kind::kCopy}, !follows_record) &&
         copy.is_received;
}

HepMonitor::Timing HepMonitor::add_copy(const Copy& copy, bool is_local, Timestamp now) {
  const uint32_t key = make_sender_key(copy.sender);
  const Timestamp timestamp =
      copy.timestamp == 0 ? now : copy.timestamp - (copy.sender == kLocalSender ? clock_offset_ : 0);
  SendTime late_time = {std::clamp(timestamp, now - kMaxDelay, now) - kAssumedHepDelay, timestamp, now};
  if (senders_.size() == kMaxSenderCount && !senders_.contains(key)) return {late_time, key};
  const auto [entry, is_new] = senders_.try_emplace(key);
  Sender& sender = entry->second;
  if (is_new) sender.coverage.watermark = late_time.earliest;
  if (is_new && copy.sender == kLocalSender) sender.encrypted_messages = std::exchange(early_records_, {});
  // Earlier records were not matched, so the copies of their messages can still be queued.
  if (is_new && (copy.sender != kLocalSender || incomplete_hops_.size() != 0))
    sender.overdue_record_time = now - kMaxOnTimeDelay - 1;

  const bool is_duplicate = !copy.is_encrypted && is_captured(copy.hosts, /*is_encrypted=*/false);
  const bool is_own_hop = copy.sender == kLocalSender
                              ? is_local
                              : copy.sender == copy.hosts.source || copy.sender == copy.hosts.destination;
  if (!is_own_hop && !is_duplicate) sender.uncaptured_hop_time = now;
  std::optional<Timestamp> send_time = find_send_time(copy.timestamp, now);
  // A clock with a low resolution repeats its timestamp, which then says nothing new.
  if (std::exchange(sender.last_timestamp, copy.timestamp) == copy.timestamp && !is_new && !sender.is_late())
    send_time = now;
  // A fast clock can hide a delay from the timestamp, but not from the TLS record that precedes a received
  // message. Further late copies can match the records of other messages.
  const bool lacks_record = !is_duplicate && match_copy(sender, copy, now);
  if (send_time && lacks_record && incomplete_hops_.find_value(make_hop_key(copy.hosts, copy.is_encrypted)))
    sender.hidden_delay_end = now + kAssumedHepDelay;
  if (now < sender.hidden_delay_end) send_time.reset();
  HepCoverage& coverage = sender.coverage;
  if (!send_time) {
    // Each process of a server can have its own delay.
    coverage.outages.add_range(
        {std::min(coverage.watermark, late_time.get_nominal_time()), now + kMaxOnTimeDelay});
    const Timestamp previous_watermark =
        std::exchange(coverage.watermark, std::max(coverage.watermark, late_time.earliest));
    // A clock that is known to be fast can hide a stall of any length.
    if (timestamp > now) late_time.earliest = std::min(late_time.earliest, previous_watermark);
  } else {
    coverage.watermark = std::max(coverage.watermark, *send_time);
    sender.last_on_time_copy_time = now;
  }
  sender.last_copy_time = now;
  return {send_time ? SendTime{*send_time, *send_time, now} : late_time, is_duplicate ? 0 : key};
}

void HepMonitor::report_hidden_delay(uint32_t key, Timestamp time, Timestamp now) {
  const auto entry = senders_.find(key);
  if (entry == senders_.end()) return;
  entry->second.hidden_delay_end = now + kAssumedHepDelay;
  entry->second.coverage.outages.add_range({time, entry->second.hidden_delay_end});
}

void HepMonitor::advance_sender(Sender& sender, Timestamp now, std::vector<MissingCopy>& missing_copies) {
  using Item = CopyMatcher::Item;
  Timestamp watermark = now;
  for (const bool is_encrypted : {true, false}) {
    CopyMatcher& matcher = is_encrypted ? sender.encrypted_messages : sender.plain_messages;
    const auto is_unexplained = [&](const Item& item) {
      return item.kind == CopyMatcher::Kind::kRecord || !is_captured(item.hosts, is_encrypted);
    };
    for (const Item& item : matcher.take_items_before(now - kMatchTimeout)) {
      if (item.kind == CopyMatcher::Kind::kCopy) {
        if (is_unexplained(item)) sender.uncaptured_hop_time = now;
        continue;
      }
      sender.overdue_record_time = std::max(sender.overdue_record_time, item.time);
      missing_copies.push_back({item.hosts, item.time});
      incomplete_hops_.refresh_value(make_hop_key(item.hosts, is_encrypted), now);
      // A sender that has been on time since then has omitted this message, and delays no other.
      if (sender.last_on_time_copy_time <= item.time) sender.coverage.outages.add_range({item.time, now});
    }
    const auto is_uncaptured_copy = [&](const Item& item) {
      return item.kind == CopyMatcher::Kind::kCopy && is_unexplained(item);
    };
    watermark = matcher.find_oldest_time(is_uncaptured_copy) != kMaxTimestamp
                    ? 0
                    : std::min(watermark, matcher.find_oldest_time(is_unexplained));
  }
  const bool has_uncaptured_hop =
      sender.uncaptured_hop_time != 0 && now < sender.uncaptured_hop_time + kSenderLifetime;
  sender.coverage.is_verified = !has_uncaptured_hop && watermark != 0;
  if (sender.coverage.watermark > sender.overdue_record_time && !has_uncaptured_hop)
    sender.coverage.watermark = std::max(sender.coverage.watermark, watermark);
}

std::vector<HepMonitor::MissingCopy> HepMonitor::advance_time(Timestamp now) {
  std::erase_if(senders_,
                [&](const auto& entry) { return entry.second.last_copy_time + kSenderLifetime < now; });
  std::vector<MissingCopy> missing_copies;
  for (auto& [key, sender] : senders_) advance_sender(sender, now, missing_copies);
  for (const CopyMatcher::Item& record : early_records_.take_items_before(now - kMatchTimeout))
    incomplete_hops_.refresh_value(make_hop_key(record.hosts, /*is_encrypted=*/true), now);
  captured_hops_.expire_values(now);
  incomplete_hops_.expire_values(now);
  return missing_copies;
}

HepCoverageBySender HepMonitor::get_coverage() const {
  HepCoverageBySender coverage;
  for (const auto& [key, sender] : senders_) coverage[key] = sender.coverage;
  return coverage;
}

}  // namespace callcap
