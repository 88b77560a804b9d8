#include "simulation/history_checker.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "api/call_reader.h"
#include "dump/dump_writer.h"
#include "manifest/manifest_json.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

constexpr Duration kMaxClockError = 50 * kMillisecond;
// The HTTP API, which lists the outages, is not simulated.
constexpr char kNotFoundAnswer[] = R"({"state": "not_found", "outages": [], "outage_count": 1})";
constexpr Duration kMaxFetchTime = 5 * kSecond;
// A call is in the index within this time after its start.
constexpr Duration kMaxIndexLag = 10 * kSecond;

template <typename... Arguments>
Status make_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InternalError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

HistoryChecker::HistoryChecker(SimulatedSystem& system, const traffic::TrafficModel& model,
                               const FaultInjector& faults)
    : system_(system),
      model_(model),
      faults_(faults),
      client_(system.get_node(SimulatedSystem::kClientName)),
      roles_(*system.find_roles(SimulatedSystem::kClientName)) {
  const Timestamp start_time = model.get_scenario().start_unix_time;
  for (traffic::CallIndex index = 0; index < std::ssize(model.get_calls()); ++index) {
    const traffic::CallPlan plan = model.plan_call(index);
    calls_.push_back(
        {index, plan.call_ids[0], {start_time + model.get_calls()[index].start, start_time + plan.end}});
    for (CallHistory& earlier : calls_) {
      if (earlier.index == index || earlier.call_id != plan.call_ids[0]) continue;
      earlier.reuse_time = std::min(earlier.reuse_time, calls_.back().range.start);
      calls_.back().is_reuse = true;
    }
    client_.get_context().loop.spawn_task(poll_call(calls_.back()));
  }
}

Timestamp HistoryChecker::get_seal_deadline() const {
  Timestamp deadline = 0;
  for (const CallHistory& call : calls_) deadline = std::max(deadline, get_seal_deadline(call));
  return deadline;
}

// Without a BYE or a relay, only the silence on the gateway distinguishes an ended call from one in progress.
Timestamp HistoryChecker::get_seal_deadline(const CallHistory& call) const {
  Timestamp deadline = call.range.end + traffic::kMaxSealDelay;
  const auto& outline = model_.get_calls()[call.index];
  if (!outline.has_feature(traffic::Feature::kMissingBye) ||
      !outline.has_feature(traffic::Feature::kDirectMedia))
    return deadline;
  for (const traffic::NodeWindow& window : faults_.get_fault_windows()) {
    const bool can_hide_silence = window.start <= call.range.end + kTailDuration;
    if (window.node.starts_with("gw") && can_hide_silence && is_affected(call, {window}))
      deadline = std::max(deadline, window.end + traffic::kMaxSealDelay);
  }
  return deadline;
}

void HistoryChecker::add_violation(std::string description) {
  spdlog::error("violation: {}", description);
  violations_.push_back(fmt::format("at {:.3f} s: {}", system_.get_traffic_seconds(), description));
}

void HistoryChecker::check_status(const Status& status) {
  if (!status.ok()) add_violation(get_message(status));
}

void HistoryChecker::stop_polling() {
  is_polling_ = false;
  if (pending_poll_count_ > 0)
    CALLCAP_CHECK(system_.run_until([&] { return pending_poll_count_ == 0; }, kMinute));
}

Task<> HistoryChecker::poll_call(CallHistory& call) {
  EventLoop& loop = client_.get_context().loop;
  co_await sleep_for(loop, call.range.start - system_.get_time());
  while (!call.has_failed) {
    // One lookup falls on the deadline for sealing.
    const Duration until_deadline = call.range.end + traffic::kMaxSealDelay - system_.get_time();
    const Duration interval =
        system_.generate_uniform(kSecond, call.sealed_manifest ? 30 * kSecond : 15 * kSecond);
    co_await sleep_for(loop, until_deadline > 0 ? std::min(interval, until_deadline) : interval);
    if (!is_polling_) break;
    ++pending_poll_count_;
    if (const Status status = co_await check_answer(call, false); !status.ok()) fail_call(call, status);
    --pending_poll_count_;
  }
}

void HistoryChecker::check_final_dumps() {
  report_ = {};
  withheld_count_ = 0;
  for (CallHistory& call : calls_) {
    if (const Status status = client_.run_task(check_answer(call, true)); !status.ok())
      fail_call(call, status);
  }
}

void HistoryChecker::fail_call(CallHistory& call, const Status& status) {
  if (std::exchange(call.has_failed, true)) return;
  const Timestamp start_time = model_.get_scenario().start_unix_time;
  add_violation(fmt::format(
      "call {} ({:.3f} to {:.3f} s, {}): {}", call.index, traffic::to_seconds(call.range.start - start_time),
      traffic::to_seconds(call.range.end - start_time),
      fmt::join(model_.get_calls()[call.index].features.get_names(), " "), get_message(status)));
}

Task<Status> HistoryChecker::check_answer(CallHistory& call, bool is_final) {
  const Timestamp request_time = system_.get_time();
  const std::optional<pb::Manifest> previous = call.sealed_manifest;
  const bool was_found = call.is_found;
  const bool was_shed = call.is_shed;
  CO_ASSIGN_OR_RETURN(std::vector<pb::Manifest> matches,
                      co_await roles_.get_index_client().find_calls(call.call_id));
  if (spdlog::should_log(spdlog::level::debug)) {
    for (const pb::Manifest& match : matches)
      spdlog::debug("call {}: {}", call.index, format_manifest_json(match));
  }
  // Other calls may have used the same Call-ID.
  std::erase_if(matches, [&](const pb::Manifest& match) {
    return match.start() < call.range.start - (call.is_reuse ? kMaxClockError : kSecond) ||
           match.start() > std::min(call.range.end + kSecond, call.reuse_time - kMaxClockError);
  });
  const auto nearest = std::ranges::min_element(
      matches, {}, [&](const pb::Manifest& match) { return std::abs(match.start() - call.range.start); });
  const pb::Manifest* manifest = matches.empty() ? nullptr : &*nearest;
  if (!manifest && was_found) co_return make_violation("is no longer found");
  call.is_found |= manifest != nullptr;
  const bool is_shed = manifest && manifest->state() == pb::Manifest::NOT_CAPTURED;
  // A leg that was sealed by itself stays sealed when late records link it to a shed call.
  const bool may_have_late_link = manifest && manifest->state() == pb::Manifest::SEALED &&
                                  manifest->legs_size() > 1 && is_affected(call, faults_.get_fault_windows());
  if (was_shed && !is_shed && !may_have_late_link)
    co_return make_violation("is no longer marked as not captured");
  call.is_shed |= is_shed;
  if (!manifest || manifest->state() != pb::Manifest::SEALED) {
    co_return previous ? make_violation("is no longer sealed")
                       : check_unsealed_answer(call, manifest, request_time, is_final);
  }

  call.sealed_manifest = *manifest;
  if (system_.get_time() < call.range.end && !is_affected(call, faults_.get_fault_windows()))
    co_return make_violation("is sealed before its end");
  if (previous && manifest->packet_count() < previous->packet_count()) {
    co_return make_violation("shrank from {} to {} packets", previous->packet_count(),
                             manifest->packet_count());
  }
  if (previous && manifest->revision() != previous->revision() && previous->gaps().empty())
    co_return make_violation("has a new revision, although the previous one had no gap");
  if (!is_final && call.dump_hashes.contains(manifest->revision()) && system_.generate_random() % 4 != 0)
    co_return absl::OkStatus();

  CO_ASSIGN_OR_RETURN(const std::string dump, co_await fetch_dump(*manifest));
  if (system_.get_time() - request_time > kMaxFetchTime)
    co_return make_violation("took {:.3f} s to fetch",
                             traffic::to_seconds(system_.get_time() - request_time));
  co_return check_dump(call, *manifest, dump, is_final);
}

Status HistoryChecker::check_unsealed_answer(const CallHistory& call, const pb::Manifest* manifest,
                                             Timestamp request_time, bool is_final) const {
  if (!manifest && is_final) {
    const traffic::CheckReport report =
        traffic::check_call(model_, call.index, kNotFoundAnswer, "", {.outages = faults_.get_outages()});
    return report.violations.empty() ? absl::OkStatus() : make_violation("is never found");
  }
  if (!manifest) {
    const bool may_be_unknown =
        request_time < call.range.start + kMaxIndexLag || is_affected(call, faults_.get_fault_windows());
    return may_be_unknown ? absl::OkStatus() : make_violation("is not found");
  }
  if (manifest->state() == pb::Manifest::NOT_CAPTURED) {
    if (system_.is_overloaded()) return absl::OkStatus();
    return make_violation("was shed by {}: {}", manifest->shed().node(), manifest->shed().shed().reason());
  }
  return request_time < get_seal_deadline(call) ? absl::OkStatus() : make_violation("is not sealed");
}

Status HistoryChecker::check_dump(CallHistory& call, const pb::Manifest& manifest, const std::string& dump,
                                  bool is_final) {
  const auto [known_dump, is_new_revision] = call.dump_hashes.emplace(manifest.revision(), hash_text(dump));
  if (known_dump->second != hash_text(dump))
    return make_violation("has two dumps for revision {}", manifest.revision());
  if (!is_new_revision && !is_final) return absl::OkStatus();

  // Until late data has been delivered, any fault may cause gaps. So may a refusal that a fault delayed.
  const bool has_late_refusal =
      std::ranges::any_of(manifest.gaps(), [](const pb::ManifestGap& gap) { return gap.reason() == "shed"; });
  if (has_late_refusal && !is_affected(call, faults_.get_fault_windows()))
    return make_violation("was shed in part");
  traffic::CheckReport report = traffic::check_call(
      model_, call.index, format_manifest_json(manifest), dump,
      {.checks_seal_delay = false,
       .outages = is_final && !has_late_refusal ? faults_.get_outages() : faults_.get_fault_windows()});
  if (is_final) {
    report_.merge_report(report);
  } else if (is_affected(call, faults_.get_fault_windows())) {
    report.violations.erase(traffic::Violation::kNeedlessGap);
  }
  if (is_final && !is_affected(call, faults_.get_outages()))
    withheld_count_ += report.missing_observation_count;
  if (report.violations.empty()) return absl::OkStatus();
  const auto violations = nlohmann::ordered_json::parse(report.format_json())["violations"];
  const traffic::Occurrences& occurrences = report.violations.begin()->second;
  return make_violation("{} x {}: {}", occurrences.count, violations.begin().key(), occurrences.examples[0]);
}

Task<StatusOr<std::string>> HistoryChecker::fetch_dump(const pb::Manifest& manifest) {
  std::string dump;
  DumpWriter writer(manifest, {}, [&](ByteView bytes) {
    dump.append(as_text(bytes));
    return absl::OkStatus();
  });
  for (CallReader reader(client_.get_context().loop, roles_.get_store_client(), manifest);
       !reader.is_finished();) {
    CO_ASSIGN_OR_RETURN(std::vector<Fragment> fragments, co_await reader.read_next_slice());
    CO_RETURN_IF_ERROR(writer.add_slice(std::move(fragments)));
  }
  CO_RETURN_IF_ERROR(writer.finish_dump());
  co_return dump;
}

// True if one of the call's nodes has one of `windows` between the call's start and its deadline for sealing.
bool HistoryChecker::is_affected(const CallHistory& call,
                                 const std::vector<traffic::NodeWindow>& windows) const {
  return std::ranges::any_of(model_.list_call_nodes(call.index), [&](int node_index) {
    return std::ranges::any_of(windows, [&](const traffic::NodeWindow& window) {
      return window.node == model_.get_topology().get_nodes()[node_index].name &&
             window.end >= call.range.start && window.start <= call.range.end + traffic::kMaxSealDelay;
    });
  });
}

}  // namespace callcap
