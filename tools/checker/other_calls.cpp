#include "checker/other_calls.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "traffic/frame.h"

namespace callcap::traffic {
namespace {

// Bounds the time for which a sender outlasts the release of its call's ports.
constexpr Microseconds kMaxStaleDuration = 60 * kSecond;

// Returns the words of `text` that are an address with a port.
std::vector<std::string> list_endpoints(const std::string& text) {
  return absl::StrSplit(text, ' ', [](absl::string_view word) { return absl::StrContains(word, ':'); });
}

}  // namespace

bool has_packet_of_other_call(const TrafficModel& model, CallIndex index, Microseconds start,
                              Microseconds end, const std::string& gap_message) {
  const std::vector<std::string> endpoints = list_endpoints(gap_message);
  const auto has_endpoint = [&](std::string_view frame) {
    const std::string description = describe_frame(frame);
    return std::ranges::find_first_of(endpoints, list_endpoints(description)) != endpoints.end();
  };
  for (CallIndex other = 0; other < model.get_calls().size() && model.get_calls()[other].start <= end;
       ++other) {
    if (other == index || model.get_calls()[other].release_time + kMaxStaleDuration < start) continue;
    const CallPlan plan = model.plan_call(other);
    for (const PlannedPacket& packet : plan.packets) {
      if (start <= packet.time && packet.time <= end && has_endpoint(packet.frame)) return true;
    }
    for (const MediaFlow& flow : plan.flows) {
      for (size_t hop = 0; hop < flow.path.size() && flow.first_index < flow.end_index; ++hop) {
        if (flow.get_departure_time(flow.first_index, hop) > end ||
            flow.get_arrival_time(flow.end_index - 1, hop) < start)
          continue;
        for (const Tap& tap : get_taps(flow.path[hop].hop)) {
          std::string frame;
          model.build_media_frame(flow, flow.first_index, hop, tap, frame);
          if (has_endpoint(frame)) return true;
        }
      }
    }
  }
  return false;
}

}  // namespace callcap::traffic
