#pragma once

#include <functional>

#include "slicing/log_decoder.h"

namespace callcap {

// Turns the consecutive log batches of an engine back into its inputs.
class LogReplayer {
 public:
  // The frames are valid during the call only. An error stops the replay.
  using ObservationHandler = std::function<Status(std::span<const Observation>)>;
  using ControlHandler = std::function<Status(log_format::ControlType, ByteView)>;

  Status replay_batch(const SharedBytes& batch, const ObservationHandler& handle_observations,
                      const ControlHandler& handle_control);
  // Call it when the engine starts a slice, also from a handler. It releases the batches of the previous
  // slice.
  void start_slice();

 private:
  struct ReplayedTrack {
    log_format::TrackDefinition definition;
    Track track;
  };
  struct SliceState {
    LogDecoder decoder;
    std::vector<ReplayedTrack> tracks;
    std::vector<SharedBytes> batches;
    ByteView initial_predictors;  // The body of the ControlType::kResume entry that started this state.
  };
  struct Visitor;

  std::unique_ptr<SliceState> slice_;
};

}  // namespace callcap
