#include "correlate/log_replayer.h"

#include <fmt/format.h>

#include <optional>

namespace callcap {

// Holds the decoded inputs: a block of observations, which lets the engine prefetch, and then a control
// entry.
struct LogReplayer::Visitor {
  void add_track(uint32_t track, const log_format::TrackDefinition& definition, ByteView header) const {
    slice->tracks.push_back(
        {definition, {.header = Bytes(header.begin(), header.end()), .ip_offset = definition.ip_offset}});
    using log_format::PrefixPredictor;
    if (const ByteView predictors = slice->initial_predictors;
        track < predictors.size() / sizeof(PrefixPredictor))
      slice->decoder.set_predictor(
          track, load_unaligned<PrefixPredictor>(&predictors[track * sizeof(PrefixPredictor)]));
  }

  void add_packet(const LoggedPacket& packet) {
    const auto& [definition, track] = slice->tracks[packet.track];
    Bytes& frame = frames[observations.size()];
    observations.push_back({packet.time, packet.payload, definition.truncated_size,
                            definition.interface_index, definition.direction});
    if (track.header.empty()) return;
    frame = track.header;
    header_layout::write_variable_fields(track, packet.make_record(), frame.data());
    frame.insert(frame.end(), packet.payload.begin(), packet.payload.end());
    observations.back().frame = frame;
  }

  void add_control(log_format::ControlType type, ByteView body) { control = {type, body}; }

  SliceState* slice = nullptr;
  std::vector<Observation> observations;
  std::optional<std::pair<log_format::ControlType, ByteView>> control;
  std::array<Bytes, 32> frames;
};

Status LogReplayer::replay_batch(const SharedBytes& batch, const ObservationHandler& handle_observations,
                                 const ControlHandler& handle_control) {
  ByteReader reader(batch.get_view());
  Visitor visitor;
  if (slice_) slice_->batches.push_back(batch);
  while (!reader.get_remaining().empty()) {
    if (!slice_) slice_ = std::make_unique<SliceState>(SliceState{.batches = {batch}});
    const size_t offset = batch.size() - reader.get_remaining().size();
    visitor.slice = slice_.get();
    slice_->decoder.decode_entry(reader, visitor);
    if (visitor.observations.size() == visitor.frames.size() || visitor.control ||
        reader.get_remaining().empty()) {
      RETURN_IF_ERROR(handle_observations(visitor.observations));
      visitor.observations.clear();
    }
    if (reader.has_failed())
      return absl::DataLossError(fmt::format("invalid log entry at batch offset {}", offset));
    if (const auto control = std::exchange(visitor.control, {})) {
      if (control->first == log_format::ControlType::kResume)
        slice_ = std::make_unique<SliceState>(
            SliceState{.batches = {batch}, .initial_predictors = control->second});
      RETURN_IF_ERROR(handle_control(control->first, control->second));
    }
  }
  return absl::OkStatus();
}

void LogReplayer::start_slice() { slice_.reset(); }

}  // namespace callcap
