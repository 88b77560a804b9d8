#include "checker/directory_check.h"

#include <fmt/format.h>

#include <set>

#include "checker/parallel_check.h"
#include "traffic/files.h"

namespace callcap::traffic {

CheckReport check_dump_directory(const TrafficModel& model, const std::filesystem::path& dump_directory,
                                 CheckOptions options, int thread_count) {
  options.checks_seal_delay = false;
  options.checks_ambiguous_gaps = true;
  std::map<std::string, ReportedCall> unmatched_dumps;
  std::map<std::string, std::vector<ReportedCall>> dumps_by_call_id;
  for (const auto& entry : std::filesystem::directory_iterator(dump_directory)) {
    if (entry.path().extension() != ".json") continue;
    const ReportedCall dump = parse_reported_call(read_file(entry.path()));
    unmatched_dumps[dump.id] = dump;
    for (const std::string& call_id : dump.call_ids) dumps_by_call_id[call_id].push_back(dump);
  }

  std::vector<std::string> matched_ids(model.get_calls().size());
  CheckReport report = check_in_parallel(matched_ids.size(), thread_count, [&](size_t index, int) {
    const auto candidates = dumps_by_call_id.find(model.plan_call(index).call_ids[0]);
    if (candidates == dumps_by_call_id.end())
      return report_failed_call(model, index, Violation::kMissingCall, "no manifest has the Call-ID");
    const Microseconds start = model.get_scenario().start_unix_time + model.get_calls()[index].start;
    const std::string& id = matched_ids[index] =
        candidates->second[find_nearest_call(candidates->second, start)].id;
    return check_call(model, index, read_file(dump_directory / (id + ".json")),
                      read_file(dump_directory / (id + ".pcapng")), options);
  });

  for (const std::string& id : matched_ids) unmatched_dumps.erase(id);
  for (const auto& [id, dump] : unmatched_dumps) {
    const std::string example = fmt::format("dump {} with Call-IDs [{}]", id, fmt::join(dump.call_ids, ", "));
    report.merge_report({.violations = {{Violation::kUnexpectedCall, {1, 1, {example}}}}});
  }
  return report;
}

CheckReport check_history_directory(const TrafficModel& model, const std::filesystem::path& history_directory,
                                    const CheckOptions& options, int thread_count) {
  std::vector<std::filesystem::path> manifest_files;
  for (const auto& entry : std::filesystem::directory_iterator(history_directory)) {
    if (entry.path().extension() == ".json") manifest_files.push_back(entry.path());
  }
  return check_in_parallel(manifest_files.size(), thread_count, [&](size_t index, int) {
    const std::filesystem::path& file = manifest_files[index];
    return check_call(model, std::stoul(file.filename()), read_file(file),
                      read_file(std::filesystem::path(file).replace_extension(".pcapng")), options);
  });
}

}  // namespace callcap::traffic
