#include "generated_source.h"

#include <absl/strings/numbers.h>
#include <pthread.h>

#include <algorithm>
#include <chrono>

#include "base/files.h"

namespace callcap {
namespace {

constexpr Duration kWindowDuration = 10 * kMillisecond;
constexpr Duration kGeneratorLead = 300 * kMillisecond;
// As with the hook.
constexpr size_t kRecordOverhead = 26;
constexpr size_t kBlockSize = 128;
constexpr size_t kPrefetchDistance = 2048;

Timestamp get_monotonic_time() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

}  // namespace

GeneratedSource::GeneratedSource(std::shared_ptr<const traffic::TrafficModel> model, GeneratorOptions options)
    : model_(std::move(model)), options_(std::move(options)), shards_(std::max(1, options_.thread_count)) {
  for (const traffic::CapturePoint& point : model_->get_topology().get_points()) {
    if (point.node_index == options_.node_indexes.front()) interfaces_.push_back({point.interface_name});
  }
  if (options_.thread_count == 0) generate_windows(0, {});
  for (int index = 0; index < options_.thread_count; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop) {
      pthread_setname_np(pthread_self(), "generator");
      generate_windows(index, stop);
    });
  }
  watermark_ = get_monotonic_time();
}

void GeneratedSource::generate_windows(int shard_index, const std::stop_token& stop) {
  const std::vector<traffic::CapturePoint>& points = model_->get_topology().get_points();
  traffic::ObservationStream stream(*model_,
                                    {options_.node_indexes, shard_index, static_cast<int>(shards_.size())});
  Shard& shard = shards_[shard_index];
  Window scratch;
  for (Duration end = kWindowDuration; stream.get_next_time() != traffic::kNever && !stop.stop_requested();
       end += kWindowDuration) {
    scratch.observations.clear();
    scratch.frames.clear();
    while (stream.get_next_time() < end) {
      const traffic::GeneratedObservation generated = stream.take_observation();
      scratch.observations.push_back(
          {.time = generated.time,
           .frame = as_bytes(generated.frame),
           .interface_index = static_cast<uint16_t>(points[generated.tap.point_index].interface_index),
           .direction = static_cast<Direction>(generated.tap.direction)});
      const ByteView frame = scratch.observations.back().frame;
      scratch.frames.insert(scratch.frames.end(), frame.begin(), frame.end());
    }
    Window window = scratch;
    for (const uint8_t* cursor = window.frames.data(); Observation & observation : window.observations) {
      observation.frame = {cursor, observation.frame.size()};
      cursor += observation.frame.size();
    }
    while (stop.stop_possible() && !stop.stop_requested() &&
           end > kGeneratorLead + std::max<Duration>(0, get_monotonic_time() - scenario_start_))
      std::this_thread::sleep_for(std::chrono::microseconds(kWindowDuration));
    const std::lock_guard lock(shard.mutex);
    shard.windows.push_back(std::move(window));
  }
  const std::lock_guard lock(shard.mutex);
  shard.is_finished = true;
}

void GeneratedSource::fill_ring() {
  const Timestamp now = get_monotonic_time();
  if (Timestamp start = 0; scenario_start_ == kMaxTimestamp) {
    const bool has_start = absl::SimpleAtoi(read_text_file(options_.start_file).value_or(""), &start);
    filled_until_ = has_start ? scenario_start_ = start : now;
  }
  const auto is_late = [](Shard& shard) {
    const std::lock_guard lock(shard.mutex);
    return shard.windows.empty() && !shard.is_finished;
  };
  for (; filled_until_ < now && std::ranges::none_of(shards_, is_late); filled_until_ += kWindowDuration) {
    RingEntry entry{.end = filled_until_ + kWindowDuration};
    size_t packet_count = 0;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      if (shard.windows.empty()) continue;
      const Window& window = entry.windows.emplace_back(std::move(shard.windows.front()));
      shard.windows.pop_front();
      if (!window.observations.empty()) entry.unread.emplace_back(window.observations);
      packet_count += window.observations.size();
      entry.size += window.frames.size() + kRecordOverhead * window.observations.size();
    }
    if (unreleased_size_ + entry.size > options_.ring_size) {
      next_result_.dropped_packet_count += packet_count;
      // This ring stands for all three.
      using enum CaptureLoss::Scope;
      for (const CaptureLoss::Scope scope : {kSignaling, kMedia, kUnmatched})
        next_result_.losses.push_back({scope, {filled_until_, entry.end}});
    } else if (packet_count > 0) {
      unreleased_size_ += entry.size;
      ring_.push_back(std::move(entry));
    }
  }
}

void GeneratedSource::read_entry(RingEntry& entry, Timestamp until, const Consumer& consumer) {
  const Timestamp start = scenario_start_;
  while (!entry.unread.empty()) {
    const auto oldest = std::ranges::min_element(entry.unread, {}, [](auto rest) { return rest[0].time; });
    if (start + oldest->front().time >= until) break;
    Observation& observation = block_.emplace_back(oldest->front());
    observation.time += start;
    for (size_t line = 0; line < 4; ++line)
      __builtin_prefetch(observation.frame.data() + kPrefetchDistance + 64 * line);
    *oldest = oldest->subspan(1);
    if (oldest->empty()) entry.unread.erase(oldest);
    if (block_.size() < kBlockSize) continue;
    consumer(block_);
    block_.clear();
  }
  if (!block_.empty()) consumer(block_);
  block_.clear();
}

PollResult GeneratedSource::poll_packets(Timestamp until, const Consumer& consumer) {
  fill_ring();
  watermark_ = std::max(watermark_, std::min(until, filled_until_));
  for (; read_entry_count_ < ring_.size(); ++read_entry_count_) {
    RingEntry& entry = ring_[read_entry_count_];
    read_entry(entry, watermark_, consumer);
    if (!entry.unread.empty()) break;
    entry.windows.clear();
  }
  next_result_.watermark = watermark_;
  next_result_.position = std::to_string(watermark_);
  next_result_.ring_fill = static_cast<double>(unreleased_size_) / static_cast<double>(options_.ring_size);
  return std::exchange(next_result_, {});
}

void GeneratedSource::release_position(std::string_view position) {
  fill_ring();
  Timestamp time = 0;
  CALLCAP_CHECK(absl::SimpleAtoi(std::string(position), &time));
  for (; read_entry_count_ > 0 && ring_.front().end <= time; ring_.pop_front(), --read_entry_count_)
    unreleased_size_ -= ring_.front().size;
}

}  // namespace callcap
