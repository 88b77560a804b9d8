#include "client/quality_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/time_units.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

// A hop with more periods shows those with the lowest MOS.
constexpr size_t kMaxPeriodCount = 12;

TimeRange get_range(const Json& object) {
  return {get_timestamp(object, "start"), get_timestamp(object, "end")};
}

// A report's interval counts in proportion to its overlap with `range`.
std::string describe_reported_loss(const Json& rtcp, TimeRange range) {
  if (rtcp.is_null() || !get_range(rtcp).overlaps(range)) return "";
  double lost_count = 0;
  for (const Json& interval : rtcp.at("loss_intervals")) {
    const TimeRange reported = get_range(interval);
    if (!reported.overlaps(range)) continue;
    lost_count += interval.at("lost_count").get<double>() *
                  (std::min(range.end, reported.end) - std::max(range.start, reported.start)) /
                  (reported.end - reported.start);
  }
  return fmt::format("{:.0f} lost", lost_count);
}

std::vector<const Json*> select_periods(const Json& timeline) {
  std::vector<const Json*> periods;
  for (const Json& period : timeline) periods.push_back(&period);
  std::ranges::stable_sort(periods, {}, [](const Json* period) { return period->value("mos", 0.0); });
  periods.resize(std::min(periods.size(), kMaxPeriodCount));
  std::ranges::sort(periods);
  return periods;
}

}  // namespace

std::string render_quality_timelines(const Json& manifest) {
  TextTable table({">#", ">TIME", ">LOSS", ">STALLED", ">JITTER", "MOS", "RTCP OF THE RECEIVER"});
  size_t hop_number = 0;
  size_t printed_count = 0;
  size_t period_count = 0;
  for (const Json& hop : manifest.at("media_path")) {
    ++hop_number;
    if (!hop.contains("timeline")) continue;
    period_count += hop.at("timeline").size();
    for (const Json* period : select_periods(hop.at("timeline"))) {
      ++printed_count;
      const std::string state = get_text(*period, "state");
      const auto format_figure = [&](const char* key, const char* unit) {
        if (state != "measured") return std::string();
        return period->at(key).is_null() ? "<20 ms"
                                         : fmt::format("{:.1f}{}", period->at(key).get<double>(), unit);
      };
      table.add_row({std::to_string(hop_number), format_offsets(*period, manifest),
                     format_figure("loss_percent", "%"), format_figure("late_percent", "%"),
                     format_figure("jitter_ms", " ms"),
                     state == "measured" ? format_figure("mos", "") : state,
                     describe_reported_loss(hop.at("receiver_rtcp"), get_range(*period))});
    }
  }
  if (printed_count == 0) return "";
  return table.render_text("  ") +
         (printed_count == period_count
              ? ""
              : fmt::format("  --json has {} better periods.\n", period_count - printed_count));
}

}  // namespace callcap
