#include "codec/field_coder.h"

#include <optional>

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

Column predict_times(ColumnView rtp_timestamps, uint32_t tick_duration) {
  Column times(rtp_timestamps.size());
  for (size_t index = 0; index < times.size(); ++index) {
    times[index] = get_elapsed_time(rtp_timestamps[index] - rtp_timestamps[0], tick_duration);
  }
  return times;
}

// Queueing only delays packets, so the earliest packets of the first and last quarter give the sender's clock
// rate.
uint32_t fit_tick_duration(ColumnView rtp_timestamps, ColumnView times) {
  const auto get_slope = [&](size_t first, size_t last) -> uint32_t {
    const uint32_t tick_count = rtp_timestamps[last] - rtp_timestamps[first];
    return tick_count == 0 ? 0 : (uint64_t{times[last] - times[first]} << kTickFractionBits) / tick_count;
  };
  uint32_t tick_duration = get_slope(0, times.size() - 1);
  const size_t quarter_size = (times.size() + 3) / 4;
  const auto find_earliest = [&](size_t start) {
    int64_t minimum = INT64_MAX;
    for (size_t index = start; index < start + quarter_size; ++index) {
      const uint64_t delay =
          times[index] - get_elapsed_time(rtp_timestamps[index] - rtp_timestamps[0], tick_duration);
      minimum = std::min(minimum, static_cast<int64_t>(delay << 32 | index));
    }
    return static_cast<uint32_t>(minimum);
  };
  for (int pass = 0; pass < 2; ++pass)
    tick_duration = get_slope(find_earliest(0), find_earliest(times.size() - quarter_size));
  return tick_duration;
}

struct Residuals {
  uint32_t predictor = kZeroPredictor;
  Column values;
  bool is_differenced = false;
  double estimated_bits = 0;
};

Residuals compute_residuals(const Column& values, uint32_t predictor, ColumnView predictions) {
  // Differencing independent values costs up to a bit, and the estimates are rough.
  constexpr double kMinDifferencingGain = 1;
  Residuals residuals{predictor, values};
  std::ranges::transform(values, predictions, residuals.values.begin(), std::minus());
  residuals.estimated_bits = estimate_column_bits(residuals.values);
  if (residuals.estimated_bits <= kMinDifferencingGain) return residuals;
  const double differenced_bits = estimate_difference_column_bits(residuals.values) + kMinDifferencingGain;
  residuals.is_differenced = differenced_bits < residuals.estimated_bits;
  residuals.estimated_bits = std::min(residuals.estimated_bits, differenced_bits);
  return residuals;
}

void write_field(const FieldColumns& fields, size_t field, std::span<const FieldColumns> references,
                 BitWriter& writer) {
  std::optional<Residuals> best;
  const auto try_predictor = [&](uint32_t predictor, ColumnView predictions) {
    if (best && best->estimated_bits == 0) return;
    Residuals residuals = compute_residuals(fields[field], predictor, predictions);
    if (!best || residuals.estimated_bits < best->estimated_bits) best = std::move(residuals);
  };
  for (uint32_t index = 0; index < references.size(); ++index) try_predictor(index, references[index][field]);
  const uint32_t tick_duration =
      field == kTime && references.empty() ? fit_tick_duration(fields[kRtpTimestamp], fields[kTime]) : 0;
  if (tick_duration != 0)
    try_predictor(kRtpClockPredictor, predict_times(fields[kRtpTimestamp], tick_duration));
  if (field != kTime || !best) try_predictor(kZeroPredictor, {});

  writer.write_bits(best->predictor, kPredictorBits);
  if (best->predictor == kRtpClockPredictor) writer.write_number(tick_duration);
  writer.write_bits(best->is_differenced, 1);
  (best->is_differenced ? write_difference_column : write_column)(best->values, writer);
}

}  // namespace

void write_fields(const FieldColumns& fields, std::span<const FieldColumns> references, BitWriter& writer) {
  if (fields[0].empty()) return;
  for (size_t field = 0; field < kFieldCount; ++field) write_field(fields, field, references, writer);
}

FieldColumns read_fields(size_t size, std::span<const FieldColumns> references, BitReader& reader) {
  FieldColumns fields;
  if (size == 0) return fields;
  for (size_t field = 0; field < kFieldCount; ++field) {
    const uint32_t predictor = reader.read_bits(kPredictorBits);
    const Column clock_times = predictor == kRtpClockPredictor
                                   ? predict_times(fields[kRtpTimestamp], reader.read_number())
                                   : Column();
    const Column& predictions = predictor < references.size() ? references[predictor][field] : clock_times;
    if (predictor != kZeroPredictor && predictions.size() != size) reader.set_failed();
    fields[field] = (reader.read_bits(1) ? read_difference_column : read_column)(size, reader);
    std::ranges::transform(fields[field], predictions, fields[field].begin(), std::plus());
  }
  return fields;
}

}  // namespace callcap::codec
