#include "correlate/engine.h"

#include <fmt/format.h>

#include "correlate/engine_core.h"
#include "correlate/log_replayer.h"
#include "correlate/log_version.h"
#include "fragment/archive.h"

namespace callcap {
namespace {

using log_format::ControlType;

struct Admission {
  double level = 0;
  uint64_t call_limit = 0;
  std::string reason;
  bool refuses_early = false;

  void serialize(auto& archive) { archive(level, call_limit, reason, refuses_early); }
};

void serialize_options(auto& archive, EngineOptions& options) {
  auto interface_count = static_cast<uint16_t>(options.interfaces.size());
  archive.serialize_fields(options.node, options.incarnation, options.state_start, options.hash_key,
                           options.linking, options.memory_limit, options.leg_memory_limit, interface_count,
                           options.input);
  options.interfaces.resize(interface_count);
  for (CaptureInterface& interface : options.interfaces) archive(interface.name, interface.link_type);
}

bool is_valid_time(Timestamp time) { return time >= 0 && time < kMaxTimestamp / 2; }

}  // namespace

// Adds logging and replay of inputs to the core.
class Engine::Implementation : public EngineCore {
 public:
  using EngineCore::EngineCore;

  uint16_t add_interface(const CaptureInterface& interface) {
    const std::vector<CaptureInterface>& interfaces = get_options().interfaces;
    const size_t index = std::ranges::find(interfaces, interface) - interfaces.begin();
    if (index == interfaces.size()) {
      log_control(ControlType::kInterface, interface.name, interface.link_type);
      append_interface(interface);
    }
    return index;
  }

  void log_and_advance_time(Timestamp time) {
    // The core logs an advance that ends a slice.
    if (get_slice(time) == get_slice(get_time())) get_log().append_time_advance(time);
    advance_time(time);
  }

  // A replay can assign other track numbers than the log has, because a checkpoint omits some packets.
  void add_live_observations(std::span<const Observation> observations) {
    if (std::exchange(has_replayed_, false)) log_resumption();
    add_observations(observations, true);
  }

  Status replay_batch(const SharedBytes& batch) {
    has_replayed_ = true;
    const Status status = replayer_.replay_batch(
        batch,
        [this](std::span<const Observation> observations) { return replay_observations(observations); },
        [this](ControlType type, ByteView body) {
          const int64_t slice = get_slice(get_time());
          // The size of the log determines when a slice is emitted and when memory is short.
          if (type != ControlType::kAdvanceTime && type != ControlType::kInterface &&
              type != ControlType::kResume)
            get_log().append_control(type, body);
          if (!replay_control(type, body)) {
            return absl::DataLossError(
                fmt::format("invalid log control entry of type {}", static_cast<int>(type)));
          }
          if (get_slice(get_time()) != slice) release_replayed_batches();
          return absl::OkStatus();
        });
    get_log().take_batch();
    return status;
  }

  void release_replayed_batches() { replayer_.start_slice(); }

 private:
  Status replay_observations(std::span<const Observation> observations) {
    for (const Observation& observation : observations) {
      if (observation.interface_index >= get_options().interfaces.size() ||
          get_slice(observation.time) != get_slice(get_time())) {
        return absl::DataLossError(fmt::format("logged packet has invalid interface {} or time {}",
                                               observation.interface_index, observation.time));
      }
    }
    add_observations(observations, false);
    return absl::OkStatus();
  }

  bool replay_control(ControlType type, ByteView body) {
    const auto read_fields = [body](auto&... fields) {
      ArchiveReader archive(body);
      archive(fields...);
      return !archive.has_failed();
    };
    switch (type) {
      case ControlType::kAdvanceTime: {
        Timestamp time = 0;
        if (!read_fields(time) || !is_valid_time(time)) return false;
        log_and_advance_time(time);
        return true;
      }
      case ControlType::kPeerUpdate: {
        pb::PeerUpdate update;
        if (!update.ParseFromArray(body.data(), static_cast<int>(body.size()))) return false;
        add_peer_update(update);
        return true;
      }
      case ControlType::kCaptureLoss: {
        CaptureLoss loss;
        if (!read_fields(loss.scope, loss.range)) return false;
        add_capture_loss(loss);
        return true;
      }
      case ControlType::kDecryptionFailure: {
        DecryptionFailure failure;
        if (!read_fields(failure) || !is_valid_time(failure.range.start) || !is_valid_time(failure.range.end))
          return false;
        get_tracker().add_decryption_failure(failure);
        return true;
      }
      case ControlType::kAdmission: {
        Admission value;
        if (!read_fields(value)) return false;
        get_tracker().set_admission(value.level, value.call_limit, value.reason, value.refuses_early);
        return true;
      }
      case ControlType::kSkippedMessage: {
        SkippedMessage message;
        if (!read_fields(message) || get_slice(message.time) != get_slice(get_time())) return false;
        add_skipped_message(message);
        return true;
      }
      case ControlType::kDiscard: {
        Endpoint endpoint;
        TimeRange range;
        if (!read_fields(endpoint, range)) return false;
        add_discard(endpoint, range);
        return true;
      }
      case ControlType::kInterface: {
        CaptureInterface interface;
        if (!read_fields(interface.name, interface.link_type)) return false;
        add_interface(interface);
        return true;
      }
      case ControlType::kOptions: {
        EngineOptions options;
        if (!read_fields(options.linking, options.memory_limit, options.leg_memory_limit, options.input))
          return false;
        update_options(options);
        return true;
      }
      case ControlType::kTopology: {
        TopologyChange change;
        if (!read_fields(change)) return false;
        apply_topology_change(change);
        return true;
      }
      case ControlType::kClockOffset: {
        Duration offset = 0;
        if (!read_fields(offset) || !is_valid_time(std::abs(offset))) return false;
        get_tracker().set_clock_offset(offset);
        return true;
      }
      case ControlType::kSelectorFilter: {
        SelectorFilter filter;
        if (!read_fields(filter)) return false;
        get_tracker().set_selector_filter(std::move(filter));
        return true;
      }
      case ControlType::kIsolation:
        report_isolation();
        return true;
      case ControlType::kResume:
        log_resumption();
        return true;
      case ControlType::kFinishInput:
        finish_input();
        return true;
    }
    return false;
  }

  LogReplayer replayer_;
  bool has_replayed_ = false;  // Since the last live observation.
};

Engine::Engine(EngineOptions options, const std::shared_ptr<const Topology>& topology)
    : implementation_(std::make_unique<Implementation>(std::move(options), *topology)) {}

Engine::~Engine() = default;

void Engine::set_topology(const std::shared_ptr<const Topology>& topology) {
  const TopologyChange change = topology->compute_change_from(implementation_->get_registered_topology());
  if (change.is_empty()) return;
  implementation_->log_control(ControlType::kTopology, change);
  implementation_->apply_topology_change(change);
}

void Engine::update_options(const EngineOptions& options) {
  implementation_->log_control(ControlType::kOptions, options.linking, options.memory_limit,
                               options.leg_memory_limit, options.input);
  implementation_->update_options(options);
}

uint16_t Engine::add_interface(const CaptureInterface& interface) {
  return implementation_->add_interface(interface);
}

void Engine::add_observations(std::span<const Observation> observations) {
  implementation_->add_live_observations(observations);
  if (const std::optional<CaptureLoss> loss = implementation_->take_overload_loss()) add_capture_loss(*loss);
}

void Engine::add_peer_update(const pb::PeerUpdate& update) {
  implementation_->get_log().append_control(ControlType::kPeerUpdate, as_bytes(update.SerializeAsString()));
  implementation_->add_peer_update(update);
}

void Engine::add_capture_loss(const CaptureLoss& loss) {
  implementation_->log_control(ControlType::kCaptureLoss, loss.scope, loss.range);
  implementation_->add_capture_loss(loss);
}

void Engine::add_decryption_failure(const DecryptionFailure& failure) {
  implementation_->log_control(ControlType::kDecryptionFailure, failure);
  implementation_->get_tracker().add_decryption_failure(failure);
}

void Engine::set_admission(double level, uint64_t call_limit, std::string_view reason, bool refuses_early) {
  implementation_->log_control(ControlType::kAdmission,
                               Admission{level, call_limit, std::string(reason), refuses_early});
  implementation_->get_tracker().set_admission(level, call_limit, reason, refuses_early);
}

void Engine::set_selector_filter(const SelectorFilter& filter) {
  implementation_->log_control(ControlType::kSelectorFilter, filter);
  implementation_->get_tracker().set_selector_filter(filter);
}

void Engine::report_isolation() {
  implementation_->log_control(ControlType::kIsolation);
  implementation_->report_isolation();
}

void Engine::set_clock_offset(Duration offset) {
  constexpr Duration kTolerance = 10 * kMillisecond;
  if (std::abs(offset - implementation_->get_tracker().get_clock_offset()) <= kTolerance) return;
  implementation_->log_control(ControlType::kClockOffset, offset);
  implementation_->get_tracker().set_clock_offset(offset);
}

void Engine::advance_time(Timestamp time) {
  implementation_->release_replayed_batches();
  implementation_->log_and_advance_time(time);
}

void Engine::finish_input() {
  implementation_->log_control(ControlType::kFinishInput);
  implementation_->finish_input();
}

EngineOutput Engine::take_output() { return implementation_->take_output(); }

EngineStatistics Engine::get_statistics() const { return implementation_->get_statistics(); }

bool Engine::has_unpublished_leg(uint64_t call_id_hash) const {
  return implementation_->get_tracker().has_unpublished_leg(call_id_hash);
}

std::optional<CallTail> Engine::copy_call_tail(std::span<const LegId> legs, TimeRange call_range) const {
  return implementation_->copy_call_tail(legs, call_range);
}

std::vector<SharedBytes> Engine::take_log_batch() { return implementation_->get_log().take_batch(); }

Status Engine::replay_log_batch(const SharedBytes& batch) { return implementation_->replay_batch(batch); }

DeferredBytes Engine::take_snapshot() const {
  CALLCAP_CHECK(implementation_->get_log().get_track_count() == 0);
  Bytes options;
  ByteWriter(options).write_sized_bytes([&] {
    ArchiveWriter archive(options);
    serialize_options(archive, implementation_->get_options());
  });
  return
      [options = SharedBytes(std::move(options)), save_state = implementation_->take_snapshot()]() mutable {
        const ByteChain state = save_state();
        uint32_t checksum = compute_crc32c(options.get_view());
        for (const SharedBytes& piece : state.get_pieces())
          checksum = compute_crc32c(piece.get_view(), checksum);
        Bytes header;
        ByteWriter(header).write_fixed(std::array{kCaptureLogVersion, checksum});
        ByteChain checkpoint = SharedBytes(std::move(header));
        checkpoint.append_piece(options);
        checkpoint.append_chain(state);
        return checkpoint;
      };
}

StatusOr<std::unique_ptr<Engine>> Engine::restore_checkpoint(std::string_view checkpoint) {
  ByteReader reader(as_bytes(checkpoint));
  if (const auto version = reader.read_fixed<uint32_t>(); version != kCaptureLogVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the engine checkpoint has format version {}, expected {}", version, kCaptureLogVersion));
  }
  const auto checksum = reader.read_fixed<uint32_t>();
  if (checksum != compute_crc32c(reader.get_remaining())) {
    return absl::DataLossError("the checksum of the engine checkpoint does not match");
  }
  EngineOptions options;
  ArchiveReader archive(reader.read_sized_bytes());
  serialize_options(archive, options);
  auto engine = std::make_unique<Engine>(std::move(options), std::make_shared<Topology>());
  RETURN_IF_ERROR(engine->implementation_->restore_state(reader.get_remaining()));
  engine->take_log_batch();
  return engine;
}

}  // namespace callcap
