#include "client/ladder_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/time_units.h"
#include "client/text_format.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kTimeWidth = 12;
constexpr size_t kMinLaneWidth = 16;
constexpr size_t kMaxLaneWidth = 28;

std::string shorten_text(const std::string& text, size_t width) {
  return text.size() <= width ? text : text.substr(0, width - 1) + '~';
}

// Lifeline n is in column kTimeWidth + n * lane_width.
class LadderCanvas {
 public:
  LadderCanvas(size_t lane_count, size_t width)
      : lane_count_(lane_count),
        lane_width_(std::clamp(2 * (width - std::min(width, kTimeWidth)) / (2 * lane_count - 1),
                               kMinLaneWidth, kMaxLaneWidth)) {}

  std::string draw_header(const Json& participants) const {
    std::string line(get_column(lane_count_), ' ');
    for (size_t lane = 0; lane < lane_count_; ++lane) {
      const std::string name =
          shorten_text(get_text(participants[lane], "name"), std::min(lane_width_ - 1, 2 * kTimeWidth));
      line.replace(get_column(lane) - name.size() / 2, name.size(), name);
    }
    return finish_line(std::move(line));
  }

  std::string draw_message(const Json& message, Timestamp call_start) const {
    std::string line = fmt::format("{:10.3f}", to_seconds(get_timestamp(message, "time") - call_start));
    line.resize(get_column(lane_count_), ' ');
    for (size_t lane = 0; lane < lane_count_; ++lane) line[get_column(lane)] = '|';

    const size_t from = std::min(message.at("from").get<size_t>(), lane_count_ - 1);
    const size_t to = std::min(message.at("to").get<size_t>(), lane_count_ - 1);
    const size_t length = std::max<size_t>(1, std::max(from, to) - std::min(from, to)) * lane_width_ - 1;
    const std::string mark = message.at("is_retransmission") ? "*" : "";
    const std::string label = ' ' + shorten_text(mark + get_text(message, "summary"), length - 4) + ' ';
    std::string arrow(length, message.at("protocol") == "sip" ? '-' : '.');
    arrow.replace(from <= to ? 1 : length - 1 - label.size(), label.size(), label);
    if (from < to) {
      arrow.back() = '>';
    } else {
      arrow.front() = '<';
    }
    line.replace(get_column(std::min(from, to)) + 1, length, arrow);
    return finish_line(std::move(line));
  }

 private:
  size_t get_column(size_t lane) const { return kTimeWidth + lane * lane_width_; }

  static std::string finish_line(std::string line) {
    absl::StripTrailingAsciiWhitespace(&line);
    return line + '\n';
  }

  size_t lane_count_;
  size_t lane_width_;
};

}  // namespace

std::string render_ladder(const Json& ladder, Timestamp call_start, size_t width) {
  const Json& participants = ladder.at("participants");
  if (participants.empty()) return "  No signaling was captured.\n";
  const LadderCanvas canvas(participants.size(), width);
  std::string text = canvas.draw_header(participants);
  bool has_retransmission = false;
  for (const Json& message : ladder.at("messages")) {
    text += canvas.draw_message(message, call_start);
    has_retransmission |= message.at("is_retransmission").get<bool>();
  }
  if (has_retransmission) text += "  * retransmission\n";
  if (ladder.at("omitted_message_count") != 0) {
    text += fmt::format("  {} more messages are in the dump.\n", get_text(ladder, "omitted_message_count"));
  }
  return text;
}

std::string render_messages(const Json& ladder) {
  std::string text;
  for (const Json& message : ladder.at("messages")) {
    text += fmt::format("  {}  {} -> {}\n", get_text(message, "time"), get_text(message, "source"),
                        get_text(message, "destination"));
    for (const auto line : absl::StrSplit(message.at("text").get<std::string>(), '\n')) {
      text += fmt::format("    {}\n", make_printable(std::string(absl::StripSuffix(line, "\r"))));
    }
  }
  return text;
}

}  // namespace callcap
