#include "codec/field_coder.h"

#include <cmath>

#include "codec/column_sample.h"

namespace callcap::codec {
namespace {

// Predictors 0 and 1 are the same field of a reference.
constexpr uint32_t kRtpClockPredictor = 2;
constexpr uint32_t kZeroPredictor = 3;
constexpr unsigned kPredictorBits = 2;
constexpr int kTickFractionBits = 16;

// The time that `tick_count` RTP clock ticks take. `tick_duration` is in microseconds, in fixed point.
uint32_t get_elapsed_time(uint32_t tick_count, uint32_t tick_duration) {
  return static_cast<uint32_t>(int64_t{static_cast<int32_t>(tick_count)} * tick_duration >>
                               kTickFractionBits);
}

CALLCAP_ALWAYS_INLINE void predict_times(ColumnView rtp_timestamps, uint32_t tick_duration,
                                         uint32_t* __restrict times) {
  for (size_t index = 0; index < rtp_timestamps.size(); ++index)
    times[index] = get_elapsed_time(rtp_timestamps[index] - rtp_timestamps[0], tick_duration);
}

// Returns the index of the packet with the least delay among the `count` packets from `start`.
CALLCAP_ALWAYS_INLINE size_t find_earliest_packet(TableView fields, uint32_t tick_duration, size_t start,
                                                  size_t count) {
  const ColumnView rtp_timestamps = fields[kRtpTimestamp];
  int64_t minimum = INT64_MAX;
  for (size_t index = start; index < start + count; ++index) {
    const uint64_t delay =
        fields[kTime][index] - get_elapsed_time(rtp_timestamps[index] - rtp_timestamps[0], tick_duration);
    minimum = std::min(minimum, static_cast<int64_t>(delay << 32 | index));
  }
  return static_cast<uint32_t>(minimum);
}

// Queueing only delays packets, so the earliest packets of the first and last quarter give the sender's clock
// rate.
CALLCAP_MULTIVERSIONED uint32_t fit_tick_duration(TableView fields) {
  const auto get_slope = [&](size_t first, size_t last) -> uint32_t {
    const uint32_t tick_count = fields[kRtpTimestamp][last] - fields[kRtpTimestamp][first];
    const uint64_t duration = fields[kTime][last] - fields[kTime][first];
    return tick_count == 0 ? 0 : (duration << kTickFractionBits) / tick_count;
  };
  if (fields.row_count == 1) return 0;
  uint32_t tick_duration = get_slope(0, fields.row_count - 1);
  const size_t quarter_size = (fields.row_count + 3) / 4;
  for (int pass = 0; pass < 2; ++pass) {
    tick_duration =
        get_slope(find_earliest_packet(fields, tick_duration, 0, quarter_size),
                  find_earliest_packet(fields, tick_duration, fields.row_count - quarter_size, quarter_size));
  }
  return tick_duration;
}

struct Prediction {
  uint32_t predictor = kZeroPredictor;
  ColumnView values;  // Empty for kZeroPredictor.
  bool is_differenced = false;
  double estimated_bits = INFINITY;
};

// Replaces `best` if `predictions` leave smaller residuals.
CALLCAP_MULTIVERSIONED void try_predictor(ColumnView values, uint32_t predictor, ColumnView predictions,
                                          Prediction& best) {
  // Differencing independent values costs up to a bit, and the estimates are rough.
  constexpr double kMinDifferencingGain = 1;
  if (best.estimated_bits == 0) return;
  const auto get_residual = [&](size_t index) {
    return values[index] - (predictions.empty() ? 0 : predictions[index]);
  };
  const auto get_difference = [&](size_t index) { return get_residual(index + 1) - get_residual(index); };
  const double bits = ColumnSample(values.size(), get_residual).estimate_bits();
  if (bits < best.estimated_bits) best = {predictor, predictions, false, bits};
  if (best.estimated_bits <= kMinDifferencingGain) return;
  const double differenced_bits =
      ColumnSample(values.size() - 1, get_difference).estimate_bits() + kMinDifferencingGain;
  if (differenced_bits < best.estimated_bits) best = {predictor, predictions, true, differenced_bits};
}

CALLCAP_MULTIVERSIONED void write_field(TableView fields, size_t field, std::span<const TableView> references,
                                        BitWriter& writer) {
  const ColumnView values = fields[field];
  Prediction best;
  for (uint32_t index = 0; index < references.size(); ++index)
    try_predictor(values, index, references[index][field], best);
  const uint32_t tick_duration = field == kTime && references.empty() ? fit_tick_duration(fields) : 0;
  Column clock_times(tick_duration == 0 ? 0 : values.size());
  if (tick_duration != 0) {
    predict_times(fields[kRtpTimestamp], tick_duration, clock_times.data());
    try_predictor(values, kRtpClockPredictor, clock_times, best);
  }
  if (field != kTime || best.values.empty()) try_predictor(values, kZeroPredictor, {}, best);

  writer.write_bits(best.predictor, kPredictorBits);
  if (best.predictor == kRtpClockPredictor) writer.write_number(tick_duration);
  writer.write_bits(best.is_differenced, 1);
  const ColumnView predictions = best.values;
  Column residuals(predictions.size());
  for (size_t index = 0; index < predictions.size(); ++index)
    residuals[index] = values[index] - predictions[index];
  (best.is_differenced ? write_difference_column : write_column)(predictions.empty() ? values : residuals,
                                                                 writer);
}

CALLCAP_MULTIVERSIONED void read_field(TableView fields, size_t field, std::span<const TableView> references,
                                       BitReader& reader) {
  const MutableColumnView values = fields[field];
  const uint32_t predictor = reader.read_bits(kPredictorBits);
  Column clock_times(predictor == kRtpClockPredictor && field > kRtpTimestamp ? values.size() : 0);
  if (!clock_times.empty()) predict_times(fields[kRtpTimestamp], reader.read_number(), clock_times.data());
  const ColumnView predictions = predictor < references.size() ? references[predictor][field] : clock_times;
  if (predictor != kZeroPredictor && predictions.empty()) reader.set_failed();
  (reader.read_bits(1) ? read_difference_column : read_column)(values, reader);
  for (size_t index = 0; index < predictions.size(); ++index) values[index] += predictions[index];
}

}  // namespace

void write_fields(TableView fields, std::span<const TableView> references, BitWriter& writer) {
  if (fields.row_count == 0) return;
  for (size_t field = 0; field < kFieldCount; ++field) write_field(fields, field, references, writer);
}

void read_fields(TableView fields, std::span<const TableView> references, BitReader& reader) {
  if (fields.row_count == 0) return;
  for (size_t field = 0; field < kFieldCount; ++field) read_field(fields, field, references, reader);
}

}  // namespace callcap::codec
