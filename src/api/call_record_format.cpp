#include "api/call_record_format.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/time_units.h"
#include "dump/dump_writer.h"
#include "dump/printable_text.h"
#include "findings/media_path_json.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

Json make_time_json(Timestamp time) { return time == 0 ? Json() : Json(format_time(time)); }

Json make_name_json(const std::string& name) { return name.empty() ? Json() : Json(name); }

Json make_list_json(const google::protobuf::RepeatedPtrField<std::string>& texts) {
  return Json::array_t(texts.begin(), texts.end());
}

void add_quality(const pb::CallRecord::Quality& quality, Json& json) {
  json["mos"] = quality.mos_tenths() == 0 ? Json() : Json(quality.mos_tenths() / 10.0);
  json["loss_percent"] = quality.mos_tenths() == 0 ? Json() : Json(quality.loss_permille() / 10.0);
  json["findings"] = make_list_json(quality.findings());
}

Json make_attempt_json(const pb::CallRecord::Attempt& attempt) {
  Json json = make_large_json_object();
  json["source"] = make_endpoint_json(attempt.source());
  json["destination"] = make_endpoint_json(attempt.destination());
  json["source_node"] = make_name_json(attempt.source_node());
  json["destination_node"] = make_name_json(attempt.destination_node());
  json["start"] = make_time_json(attempt.start());
  json["end"] = make_time_json(attempt.end());
  json["final_status"] = attempt.final_status();
  json["post_dial_delay_seconds"] =
      attempt.post_dial_delay() == 0 ? Json() : Json(to_seconds(attempt.post_dial_delay()));
  json["duration_seconds"] = to_seconds(attempt.duration());
  if (attempt.has_quality()) add_quality(attempt.quality(), json);
  return json;
}

Json make_record_json(const ExportedCall& call) {
  const pb::CallRecord& record = call.record;
  Json json = make_large_json_object();
  json["id"] = format_manifest_id(call.id);
  json["state"] = record.is_shed() ? "not_captured" : "sealed";
  json["revision"] = make_dump_revision(record.revision());
  json["call_ids"] = make_list_json(record.call_ids());
  json["from"] = record.from_number();
  json["to"] = record.to_number();
  json["start"] = make_time_json(call.id.start);
  json["answered_at"] = make_time_json(record.answered_at());
  json["end"] = make_time_json(record.end());
  json["duration_seconds"] =
      record.answered_at() == 0 ? 0 : to_seconds(std::max<Duration>(0, record.end() - record.answered_at()));
  json["final_status"] = record.final_status();
  json["end_reason"] = record.end_reason();
  add_quality(record.quality(), json);
  json["codecs"] = make_list_json(record.codecs());
  json["user_agents"] = make_list_json(record.user_agents());
  json["indexed_headers"] = make_list_json(record.indexed_headers());
  json["nodes"] = make_list_json(record.nodes());
  json["gap_count"] = record.gap_count();
  Json& attempts = json["attempts"] = Json::array();
  for (const auto& attempt : record.attempts()) attempts.push_back(make_attempt_json(attempt));
  json["replaced_ids"] = make_list_json(record.replaced_ids());
  json["cursor"] = call.cursor;
  return json;
}

// A terminal can show the output, so it has no control characters.
std::string format_json(const Json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

// A spreadsheet would take the text for a formula, or would drop the zeros or digits of a number.
bool needs_text_marker(std::string_view text) {
  return !text.empty() && (std::string_view("=+-@' ").find(text.front()) != std::string_view::npos ||
                           text.find_first_not_of("0123456789.,:/eE+-%$() ") == std::string_view::npos);
}

std::string format_csv_cell(const Json& value) {
  if (value.is_null()) return "";
  std::string text =
      value.is_string() ? make_printable(value.get_ref<const std::string&>()) : format_json(value);
  if (value.is_number()) return text;
  if (needs_text_marker(text)) text.insert(0, 1, '\'');
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string format_csv_line(const Json& cells) {
  std::string line;
  for (const Json& value : cells) line.append(format_csv_cell(value)).push_back(',');
  return line.replace(line.size() - 1, 1, "\r\n");
}

// This is half of an export's work, so a large page takes several threads.
std::string format_lines(std::span<const ExportedCall> calls, std::string (*format_line)(const Json&)) {
  constexpr size_t kMaxSerialCallCount = 1500;
  if (calls.size() > kMaxSerialCallCount) {
    auto second_half =
        std::async(std::launch::async, format_lines, calls.subspan(calls.size() / 2), format_line);
    std::string text = format_lines(calls.first(calls.size() / 2), format_line);
    return std::move(text) + second_half.get();
  }
  std::string text;
  for (const ExportedCall& call : calls) text += format_line(make_record_json(call));
  return text;
}

}  // namespace

std::string format_ndjson_records(std::span<const ExportedCall> calls) {
  return format_lines(calls, [](const Json& record) { return format_json(record) + '\n'; });
}

std::string format_csv_records(std::span<const ExportedCall> calls) {
  const Json columns = make_record_json({});
  std::vector<std::string> names;
  for (const auto& column : columns.items()) names.push_back(column.key());
  return absl::StrJoin(names, ",") + "\r\n" + format_lines(calls, format_csv_line);
}

}  // namespace callcap
