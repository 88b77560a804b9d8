#include "capture/kernel_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "capture/filter_table.h"
#include "capture/hook_attachments.h"
#include "capture/hook_point.h"
#include "capture/network_namespace.h"
#include "capture/observation_batch.h"
#include "capture/ring_reader.h"
#include "capture/xdp_monitor.h"

namespace callcap {
namespace {

constexpr size_t kMinRingSize = size_t{1} << 16;
constexpr size_t kMaxRingSize = size_t{1} << 31;
constexpr uint64_t kNanosecondsPerMicrosecond = 1000;

class KernelSource final : public PacketSource {
 public:
  KernelSource(const KernelSourceOptions& options, PinDirectory directory, PinnedMaps pinned)
      : clock_offset_(options.clock_offset),
        has_hep_listener_(options.hep_endpoint),
        had_hep_tcp_sender_(pinned.state->hep_listener.has_tcp_sender),
        directory_(std::move(directory)),
        pinned_(std::move(pinned)),
        attachments_(pinned_, options),
        xdp_(options, to_timestamp(get_monotonic_time_ns())),
        filters_(*pinned_.state),
        position_(pinned_.state->released_position),
        start_time_(to_timestamp(position_.watermark_ns)) {}

  Status start_capture(const KernelSourceOptions& options) {
    filters_.set_sip_tls_ports(options.sip_tls_ports);
    filters_.set_excluded_tcp_ports(options.excluded_tcp_ports);
    filters_.set_mirrored_addresses(options.mirrored_addresses);
    for (size_t index = 0; index < buffers_.size(); ++index) {
      ASSIGN_OR_RETURN(buffers_[index], RingReader::open_buffer(pinned_, index));
    }
    RETURN_IF_ERROR(attachments_.attach_interfaces());
    filters_.set_hep_endpoint(options.hep_endpoint.value_or(Endpoint{}), get_monotonic_time_ns());
    interfaces_ = get_recorded_interfaces(*pinned_.state);
    return absl::OkStatus();
  }

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  Timestamp get_start_time() const override { return start_time_; }

  bool seek_position(std::string_view encoded) override {
    const std::optional<hook::ReadPosition> position = decode_position(encoded);
    if (!position) return false;
    for (size_t index = 0; index < buffers_.size(); ++index) {
      if (!buffers_[index].contains_offset(position->buffer_offsets[index])) return false;
    }
    position_ = *position;
    for (size_t index = 0; index < buffers_.size(); ++index)
      buffers_[index].seek_offset(position_.buffer_offsets[index]);
    drops_read_ns_ = 0;
    is_resuming_ = true;
    return true;
  }

  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    // Everything that is read after the clock covers at least the time before `now_ns`.
    const uint64_t now_ns = get_monotonic_time_ns();
    std::atomic_thread_fence(std::memory_order_seq_cst);
    PollResult result;
    if (drops_read_ns_ == 0) add_restart_losses(now_ns, result);
    // Without the directory, no tcx link can be pinned, which verify_attachments reports.
    directory_.restore_directory(pinned_.maps).IgnoreError();
    if (const std::optional<uint64_t> detached_since_ns = attachments_.verify_attachments()) {
      result.losses.push_back(
          {CaptureLoss::Scope::kDetached, {to_timestamp(*detached_since_ns), to_timestamp(now_ns) + 1}});
    }
    result.lacks_interface = attachments_.is_incomplete();
    for (size_t ring = 0; ring < hook::kRingCount; ++ring) read_drops(ring, result);
    drops_read_ns_ = now_ns;

    const Timestamp previous_watermark = to_timestamp(position_.watermark_ns);
    xdp_.report_loss(previous_watermark, to_timestamp(now_ns), result);
    const Timestamp limit = std::clamp(until, previous_watermark, to_timestamp(now_ns));
    merge_rings((limit - clock_offset_) * kNanosecondsPerMicrosecond, consumer);
    batch_.flush_observations(consumer);
    attachments_.verify_unused_interfaces();
    result.watermark = to_timestamp(position_.watermark_ns);

    const TimeRange detached{previous_watermark,
                             std::min(result.watermark, to_timestamp(pinned_.state->attached_since_ns) + 1)};
    if (!detached.is_empty()) result.losses.push_back({CaptureLoss::Scope::kDetached, detached});
    for (size_t index = 0; index < buffers_.size(); ++index)
      position_.buffer_offsets[index] = buffers_[index].get_read_offset();
    result.position.assign(reinterpret_cast<const char*>(&position_), sizeof(position_));
    result.ring_fill = std::max(buffers_[hook::kSignalingRing].get_fill(), get_media_ring_fill());
    return result;
  }

  void release_position(std::string_view encoded) override {
    const std::optional<hook::ReadPosition> position = decode_position(encoded);
    if (!position) return;
    pinned_.state->released_position = *position;
    for (size_t index = 0; index < buffers_.size(); ++index)
      buffers_[index].release_offset(position->buffer_offsets[index]);
    for (RingReader& shard : std::span(buffers_).subspan(hook::kMediaRing)) shard.clear_full_shard_count();
  }

  void update_filters(std::span<const FilterUpdate> updates) override {
    filters_.apply_updates(updates, get_monotonic_time_ns());
  }
  bool remove_stale_filters() override { return filters_.remove_stale_filters(); }

 private:
  Timestamp to_timestamp(uint64_t time_ns) const {
    return static_cast<Timestamp>(time_ns / kNanosecondsPerMicrosecond) + clock_offset_;
  }

  double get_media_ring_fill() const {
    double sum = 0;
    for (const RingReader& shard : std::span(buffers_).subspan(hook::kMediaRing)) sum += shard.get_fill();
    return sum / double{hook::kMediaShardCount};
  }

  // Returns no value for a position of other rings or before the released one.
  std::optional<hook::ReadPosition> decode_position(std::string_view encoded) const {
    if (encoded.size() != sizeof(hook::ReadPosition)) return std::nullopt;
    const auto position = load_unaligned<hook::ReadPosition>(as_bytes(encoded).data());
    const hook::ReadPosition& released = pinned_.state->released_position;
    if (position.instance_id != released.instance_id || position.watermark_ns < released.watermark_ns) {
      return std::nullopt;
    }
    return position;
  }

  void add_restart_losses(uint64_t now_ns, PollResult& result) const {
    const Timestamp stop_time = to_timestamp(position_.watermark_ns);
    // A TCP sender cannot send HEP without a process.
    const bool are_senders_unknown =
        is_resuming_ && position_.watermark_ns < pinned_.state->hep_listener.known_since_ns;
    if (has_hep_listener_ && (had_hep_tcp_sender_ || are_senders_unknown))
      result.losses.push_back({CaptureLoss::Scope::kSignaling, {stop_time, to_timestamp(now_ns) + 1}});
    // The hook may have been missing since the previous process last verified it.
    if (is_resuming_ && pinned_.state->attached_since_ns > position_.watermark_ns) {
      const Timestamp verification_time =
          to_timestamp(position_.watermark_ns - HookAttachments::kVerificationIntervalNs);
      result.losses.push_back({CaptureLoss::Scope::kDetached, {verification_time, stop_time + 1}});
    }
  }

  void read_drops(size_t ring, PollResult& result) {
    hook::DropCounter& counter = pinned_.state->drop_counters[ring];
    const uint64_t count = std::atomic_ref(counter.count).load();
    const uint64_t previous_count = std::exchange(position_.drop_counts[ring], count);
    if (count == previous_count) return;
    result.dropped_packet_count += count - previous_count;

    uint64_t start_ns = std::max<uint64_t>(drops_read_ns_, position_.watermark_ns);
    const uint64_t first_time_ns = std::atomic_ref(counter.first_time_ns).load();
    // The counts differ if an earlier process read drops after the position that it logged.
    if (std::atomic_ref(counter.reported_count).exchange(count) == previous_count) {
      // The hook counts a skipped TCP segment only when its connection proves to carry signaling.
      const uint64_t max_delay_ns =
          ring == hook::kSignalingRing ? hook::kMaxJoinDelaySeconds * 1'000'000'000ull : 0;
      if (first_time_ns + max_delay_ns > start_ns) start_ns = first_time_ns;
    }
    const TimeRange range{to_timestamp(start_ns), to_timestamp(get_monotonic_time_ns()) + 1};
    if (ring == hook::kSignalingRing) result.losses.push_back({CaptureLoss::Scope::kSignaling, range});
    if (ring == hook::kMediaRing) result.losses.push_back({CaptureLoss::Scope::kMedia, range});
    // The media ring also receives the unmatched endpoints that share a filter entry with a captured one.
    if (ring != hook::kSignalingRing) result.losses.push_back({CaptureLoss::Scope::kUnmatched, range});
  }

  // Reads records in time order and advances the watermark, up to `limit_ns` or a record that is being
  // written.
  //
  // The hook reads the clock before it reserves a record, so a record can be older than its predecessor or
  // than the watermark. Both are earlier than its completion, so raising its time to theirs still gives an
  // instant at which the packet was in the hook.
  void merge_rings(uint64_t limit_ns, const Consumer& consumer) {
    for (RingReader& buffer : buffers_) buffer.refresh_end_offset();
    if (std::ranges::any_of(buffers_, &RingReader::is_record_busy)) return;
    // A key holds a buffer's index below the time of its next record, so the minimum needs no branch.
    constexpr uint64_t kKeyScale = std::bit_ceil(size_t{hook::kBufferCount});
    const auto get_key = [&](size_t index) {
      const hook::RecordHeader* record = buffers_[index].get_record();
      return (record ? std::min<uint64_t>(record->time_ns, limit_ns) : limit_ns) * kKeyScale + index;
    };
    std::array<uint64_t, hook::kBufferCount> keys;
    for (size_t index = 0; index < keys.size(); ++index) keys[index] = get_key(index);
    for (uint64_t oldest_key = std::ranges::min(keys);;) {
      const size_t index = oldest_key % kKeyScale;
      RingReader& buffer = buffers_[index];
      uint64_t key = std::exchange(keys[index], UINT64_MAX);
      oldest_key = UINT64_MAX;
      for (const uint64_t other_key : keys) oldest_key = std::min(oldest_key, other_key);
      // A CPU handles packets in bursts, so consecutive records are often in one buffer.
      for (; key < oldest_key; key = get_key(index)) {
        position_.watermark_ns = std::max<uint64_t>(position_.watermark_ns, key / kKeyScale);
        if (position_.watermark_ns >= limit_ns) return;
        const hook::RecordHeader& record = *buffer.get_record();
        batch_.add_record(record, &record + 1, pinned_.state->interfaces[record.interface_index].link_type,
                          to_timestamp(position_.watermark_ns));
        attachments_.record_traffic(record.interface_index, position_.watermark_ns);
        buffer.skip_record();
        if (buffer.is_record_busy()) return;
        if (batch_.is_full()) batch_.flush_observations(consumer);
      }
      keys[index] = key;
    }
  }

  Duration clock_offset_;
  bool has_hep_listener_;
  bool had_hep_tcp_sender_;  // When this process had opened its listener.
  bool is_resuming_ = false;
  PinDirectory directory_;
  PinnedMaps pinned_;
  HookAttachments attachments_;
  XdpMonitor xdp_;
  FilterTable filters_;
  hook::ReadPosition position_;
  Timestamp start_time_;
  uint64_t drops_read_ns_ = 0;
  std::array<RingReader, hook::kBufferCount> buffers_;
  std::vector<CaptureInterface> interfaces_;
  ObservationBatch batch_;
};

RingSizes get_ring_sizes(const KernelSourceOptions& options) {
  return {options.signaling_ring_size, options.unmatched_ring_size, options.media_ring_size};
}

Status validate_ring_sizes(const RingSizes& sizes) {
  for (size_t ring = 0; ring < sizes.size(); ++ring) {
    if (std::has_single_bit(sizes[ring]) && sizes[ring] >= kMinRingSize && sizes[ring] <= kMaxRingSize)
      continue;
    return absl::InvalidArgumentError(fmt::format("{}_size is {}, but must be a power of two from {} to {}",
                                                  kRingNames[ring], sizes[ring], kMinRingSize, kMaxRingSize));
  }
  return absl::OkStatus();
}

Status detach_recorded_interfaces(const PinnedMaps& pinned, const std::filesystem::path& bpf_directory) {
  for (const CaptureInterface& interface : get_recorded_interfaces(*pinned.state)) {
    RETURN_IF_ERROR(detach_interface(bpf_directory, interface.name));
  }
  return absl::OkStatus();
}

}  // namespace

Status validate_kernel_source_options(const KernelSourceOptions& options) {
  RETURN_IF_ERROR(validate_ring_sizes(get_ring_sizes(options)));
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(options.network_namespace));
  return validate_interfaces(options.interface_names);
}

StatusOr<std::unique_ptr<PacketSource>> open_kernel_source(const KernelSourceOptions& options) {
  RETURN_IF_ERROR(validate_kernel_source_options(options));
  const RingSizes ring_sizes = get_ring_sizes(options);
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(options.network_namespace));
  ASSIGN_OR_RETURN(PinDirectory directory, PinDirectory::open_directory(options.bpf_directory));
  ASSIGN_OR_RETURN(std::optional<PinnedMaps> pinned, open_pinned_maps(options.bpf_directory));
  if (pinned && pinned->ring_sizes != ring_sizes) {
    spdlog::warn("discarding the rings in {} because their sizes changed", options.bpf_directory.string());
    RETURN_IF_ERROR(detach_recorded_interfaces(*pinned, options.bpf_directory));
    pinned.reset();
  }
  if (!pinned) {
    ASSIGN_OR_RETURN(pinned, directory.create_maps(ring_sizes, get_monotonic_time_ns()));
  }
  auto source = std::make_unique<KernelSource>(options, std::move(directory), *std::move(pinned));
  RETURN_IF_ERROR(source->start_capture(options));
  return source;
}

Status remove_kernel_hooks(const std::vector<std::string>& interface_names,
                           const std::filesystem::path& bpf_directory,
                           const std::filesystem::path& network_namespace) {
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(network_namespace));
  std::error_code error;
  if (std::filesystem::exists(bpf_directory, error)) {
    ASSIGN_OR_RETURN(const PinDirectory directory, PinDirectory::open_directory(bpf_directory));
    ASSIGN_OR_RETURN(const std::optional<PinnedMaps> pinned, open_pinned_maps(bpf_directory));
    if (pinned) RETURN_IF_ERROR(detach_recorded_interfaces(*pinned, bpf_directory));
    RETURN_IF_ERROR(directory.remove_maps());
    std::filesystem::remove(bpf_directory, error);  // It stays if it is a mount point or has other entries.
  }
  for (const std::string& name : interface_names) {
    RETURN_IF_ERROR(detach_interface(bpf_directory, name));
  }
  return absl::OkStatus();
}

}  // namespace callcap
