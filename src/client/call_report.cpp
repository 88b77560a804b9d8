#include "client/call_report.h"

#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fmt/color.h>

#include <nlohmann/json.hpp>
#include <set>

#include "client/ladder_text.h"
#include "client/quality_text.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

std::string apply_style(const std::string& text, fmt::text_style style, const ReportOptions& options) {
  return options.uses_color ? fmt::format(style, "{}", text) : text;
}

std::string wrap_text(const std::string& text, size_t width) {
  constexpr std::string_view kIndent = "   ";
  std::string result;
  std::string line(kIndent);
  for (const auto word : absl::StrSplit(text, ' ')) {
    if (line.size() + 1 + word.size() > width && line != kIndent)
      result += std::exchange(line, kIndent) + '\n';
    line += ' ' + std::string(word);
  }
  return result + line + '\n';
}

std::string render_summary(const Json& manifest) {
  const Duration duration =
      std::max<Duration>(0, get_timestamp(manifest, "end") - get_timestamp(manifest, "start"));
  const bool is_in_progress = manifest.at("state") != "sealed" && get_timestamp(manifest, "end") == 0;
  return fmt::format(
      "  {} -> {}, status {}, {}\n  Start {}, {}{} packets\n{}{}{}{}", get_text(manifest, "from"),
      get_text(manifest, "to"),
      manifest.at("final_status") == 0 ? "unknown" : get_text(manifest, "final_status"),
      is_in_progress ? "in progress" : "ended by " + get_text(manifest, "end_reason"),
      get_text(manifest, "start"), is_in_progress ? "" : "duration " + format_call_duration(duration) + ", ",
      get_text(manifest, "packet_count"),
      manifest.at("state") == "sealed" && !manifest.value("is_end_confirmed", true)
          ? "  The end is not confirmed: if the call continues, it is sealed again with its later packets\n"
          : "",
      manifest.at("state") == "sealed" && manifest.value("final_sealed_at", Json("")).is_null()
          ? fmt::format("  Complete until {}: later packets give a new revision\n",
                        get_text(manifest, "complete_until"))
          : "",
      manifest.value("may_include_other_call", false)
          ? "  It may include another call with the same Call-ID and From tag\n"
          : "",
      manifest.value("is_kept", false) ? "  Kept until it is released, or deleted with --include-kept\n"
                                       : "");
}

std::string render_findings(const Json& manifest, const ReportOptions& options) {
  std::string text;
  std::string previous_message;
  for (const Json& finding : manifest.at("findings")) {
    const std::string kind = get_text(finding, "kind");
    const auto color = kind.ends_with("_audio") ? fmt::terminal_color::red : fmt::terminal_color::yellow;
    text += fmt::format("  {} at {}, {}", apply_style(kind, fg(color) | fmt::emphasis::bold, options),
                        get_text(finding, "node"), format_offsets(finding, manifest));
    if (!get_text(finding, "direction").empty()) text += ", " + get_text(finding, "direction");
    if (!get_text(finding, "source").empty()) {
      text += fmt::format(", hop {} -> {}", get_text(finding, "source"), get_text(finding, "destination"));
    }
    text += '\n';
    // A symptom's message ends with that of its cause.
    const std::string message = get_text(finding, "message");
    if (std::exchange(previous_message, message).ends_with(": " + message)) continue;
    text += wrap_text(message, options.width);
    if (!get_text(finding, "evidence").empty())
      text += wrap_text("Evidence: " + get_text(finding, "evidence"), options.width);
  }
  return text;
}

std::string render_gaps(const Json& gaps) {
  std::string text;
  for (const Json& gap : gaps) text += fmt::format("  {}\n", describe_gap(gap));
  return text;
}

std::string render_other_outages(const Json& manifest) {
  std::set<std::string> nodes;
  for (const Json& outage : manifest.value("other_outages", Json::array()))
    nodes.insert(get_text(outage, "node"));
  std::string text;
  if (!nodes.empty())
    text = fmt::format("  {}: unlikely to have had a part of the call\n", fmt::join(nodes, ", "));
  if (manifest.value("outages_final_at", Json()).is_string() &&
      get_timestamp(manifest, "outages_final_at") > absl::ToUnixMicros(absl::Now()))
    text += "  A node that failed in the last 15 s is not yet listed\n";
  return text;
}

std::string render_legs(const Json& manifest) {
  TextTable table({"CALL-ID", "STATUS", "NODES", "LINKED BY"});
  for (const Json& leg : manifest.at("legs")) {
    table.add_row({get_text(leg, "call_id"), get_text(leg, "final_status"), get_text(leg, "nodes"),
                   get_text(leg, "parent_call_id").empty() ? "originator" : get_text(leg, "evidence")});
  }
  std::string text = table.render_text("  ");
  for (const Json& leg : manifest.at("legs")) {
    if (leg.value("possible_b2bua_nodes", Json::array()).empty()) continue;
    text += fmt::format("  If {} is a B2BUA, another leg may be a separate call\n",
                        get_text(leg, "possible_b2bua_nodes"));
    break;
  }
  for (const Json& call : manifest.at("related_calls")) {
    text += fmt::format("  Related call: {} ({})\n", get_text(call, "call_id"), get_text(call, "evidence"));
  }
  return text;
}

std::string describe_hop_end(const Json& hop, const char* endpoint_key, const char* observation_key) {
  const std::string node = get_text(hop.at(observation_key), "node");
  if (!node.empty() && hop.at(observation_key).value("is_tapped", false))
    return fmt::format("{} (seen by {})", get_text(hop, endpoint_key), node);
  return (node.empty() ? "" : node + ' ') + get_text(hop, endpoint_key);
}

std::string describe_hop_notes(const Json& hop) {
  std::vector<std::string> notes;
  if (hop.at("is_broken")) notes.emplace_back("BROKEN");
  if (hop.value("is_not_forwarded", false)) notes.emplace_back("NOT FORWARDED");
  if (hop.value("is_encrypted", false)) notes.emplace_back("SRTP");
  if (!hop.at("sdp_address").is_null()) notes.push_back("SDP " + get_text(hop, "sdp_address"));
  if (hop.at("icmp_error_count") != 0) notes.push_back(get_text(hop, "icmp_error_count") + " ICMP");
  if (const Json& rtcp = hop.at("receiver_rtcp"); !rtcp.is_null()) {
    notes.push_back(rtcp.at("report_block_count") == 0
                        ? "RTCP no reception"
                        : "RTCP " + get_text(rtcp, "cumulative_lost") + " lost");
  }
  return fmt::to_string(fmt::join(notes, ", "));
}

std::vector<std::string> make_hop_row(const Json& hop, size_t number, const Json& manifest) {
  const Json& last = hop.at(hop.at("received").is_null() ? "sent" : "received");
  const Json& quality = hop.contains("reported") ? hop.at("reported") : last;
  const std::string sent_count = get_text(hop.at("sent"), "packet_count");
  const std::string count = get_text(last, "packet_count");
  const std::string direction = get_text(hop, "direction");
  return {std::to_string(number),
          direction.substr(0, direction.find('_')),
          describe_hop_end(hop, "source", "sent"),
          (hop.at("is_broken") ? "-X " : "-> ") + describe_hop_end(hop, "destination", "received"),
          format_offsets(hop, manifest),
          get_text(hop, "codec"),
          sent_count.empty() || sent_count == count ? count : count + '/' + sent_count,
          fmt::format("{:.1f}%", quality.at("loss_percent").get<double>()),
          hop.at("codec") == "T.38" ? "" : fmt::format("{:.1f} ms", last.at("jitter_ms").get<double>()),
          hop.at("is_broken") || quality.at("mos").is_null()
              ? ""
              : fmt::format("{:.1f}", quality.at("mos").get<double>()),
          describe_hop_notes(hop)};
}

std::string render_media_path(const Json& manifest) {
  TextTable table(
      {">#", "AUDIO", "FROM", "   TO", ">TIME", "CODEC", ">PACKETS", ">LOSS", ">JITTER", "MOS", "NOTES"});
  size_t hop_count = 0;
  for (const Json& hop : manifest.at("media_path")) table.add_row(make_hop_row(hop, ++hop_count, manifest));
  return hop_count == 0 ? "" : table.render_text("  ");
}

}  // namespace

std::string render_call_report(const Json& manifest, const ReportOptions& options) {
  std::vector<std::string> sections;
  const auto add_section = [&](const std::string& title, const std::string& body) {
    sections.push_back(apply_style(title, fmt::emphasis::bold, options) +
                       (body.empty() ? ": none\n" : '\n' + body));
  };
  const Json& ladder = manifest.at("signaling");
  add_section("Call " + get_text(manifest, "id"), render_summary(manifest));
  add_section("Legs", render_legs(manifest));
  add_section("Signaling", render_ladder(ladder, get_timestamp(manifest, "start"), options.width));
  if (options.includes_message_text) add_section("Messages", render_messages(ladder));
  const bool is_sealed = manifest.at("state") == "sealed";
  if (is_sealed) add_section("Media path", render_media_path(manifest));
  if (const std::string quality = is_sealed ? render_quality_timelines(manifest) : ""; !quality.empty())
    add_section("Quality over time", quality);
  if (const Json fax = manifest.value("fax", Json()); is_sealed && !fax.is_null())
    add_section("Fax", fmt::format("  {}: {}\n", get_text(fax, "outcome"), get_text(fax, "message")));
  // Last, so that they stay on the screen.
  add_section("Gaps", render_gaps(manifest.at("gaps")));
  if (const Json gaps = manifest.value("possible_gaps", Json::array()); !gaps.empty())
    add_section("Possible gaps", render_gaps(gaps));
  if (const std::string text = render_other_outages(manifest); !text.empty())
    add_section("Other outages", text);
  if (is_sealed) {
    add_section("Findings", render_findings(manifest, options));
  } else {
    add_section("Provisional",
                "  The call is not yet sealed. Its media path and findings follow with the seal.\n");
  }
  return fmt::to_string(fmt::join(sections, "\n"));
}

}  // namespace callcap
