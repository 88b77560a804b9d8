#pragma once

#include "base/time.h"
#include "proto/records.pb.h"
#include "protocol/t38.h"

namespace callcap {

// The T.30 signals and the loss of a UDPTL stream.
class FaxStatistics {
 public:
  // Returns the change in the number of lost packets. Ignores a payload that is not UDPTL.
  int32_t add_packet(ByteView payload, Timestamp time);
  // Adds the signals within `range`, which is that of the record.
  void fill_summary(TimeRange range, pb::FaxSummary& summary) const;

  void serialize(auto& archive) {
    archive(decoder_, signals_, received_bits_, last_sequence_number_, last_time_);
  }

 private:
  struct TimedSignal {
    Timestamp time = 0;
    FaxSignal signal = FaxSignal::kImageData;

    void serialize(auto& archive) { archive(time, signal); }
  };

  T30Decoder decoder_;
  std::vector<TimedSignal> signals_;
  uint64_t received_bits_ = 0;  // Bit N is set if `last_sequence_number_` - N has arrived.
  uint16_t last_sequence_number_ = 0;
  Timestamp last_time_ = 0;
};

}  // namespace callcap
