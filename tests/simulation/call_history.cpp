#include "simulation/call_history.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "checker/pcapng_reader.h"
#include "manifest/manifest_json.h"
#include "manifest/timeouts.h"
#include "simulation/seal_check.h"

namespace callcap {
namespace {

using traffic::Feature;
using traffic::Violation;

constexpr Duration kMaxClockError = 50 * kMillisecond;
constexpr Duration kMaxFetchTime = 5 * kSecond;
// While all nodes of a call publish.
constexpr Duration kMaxNormalSealDelay = 51 * kSecond;
// From the end of a call to its early seal.
constexpr Duration kMaxEarlySealDelay = 10 * kSecond;
// For a call that none of its nodes could publish before its deadline.
constexpr Duration kMaxSealDelayAfterReturn = 5 * kSecond;
// A call is in the index within this time after its start.
constexpr Duration kMaxIndexLag = 10 * kSecond;

double to_traffic_seconds(Timestamp time) {
  return traffic::to_seconds(time - SimulatedSystem::kTrafficStartTime);
}

Status get_first_violation(const traffic::CheckReport& report) {
  if (report.violations.empty()) return absl::OkStatus();
  const auto& [violation, occurrences] = *report.violations.begin();
  const std::string& example = occurrences.examples[0];
  return make_violation(traffic::get_violation_name(violation),
                        fmt::format("{} x {}", occurrences.count, example.substr(example.find("]: ") + 3)));
}

std::vector<uint64_t> hash_packets(std::string_view dump) {
  std::vector<uint64_t> hashes;
  for (const traffic::DumpedPacket& packet : traffic::parse_pcapng(dump))
    hashes.push_back(hash_text(packet.interface_name) ^ hash_text(packet.frame));
  std::ranges::sort(hashes);
  return hashes;
}

bool has_gap(const pb::Manifest& manifest, std::string_view reason) {
  return std::ranges::count(manifest.gaps(), reason, &pb::ManifestGap::reason) > 0;
}

// True if `error` says that the index may lack the calls of a time no longer than the replacement of two
// replicas.
bool reports_short_index_loss(const Status& error) {
  constexpr absl::Duration kMaxLostTime = absl::Minutes(2);
  const std::regex pattern("lost calls from between (\\S+) and (\\S+); see the alert index_rows_lost");
  const std::string message = get_message(error);
  std::smatch match;
  absl::Time start, end;
  return absl::IsUnavailable(error) && std::regex_search(message, match, pattern) &&
         absl::ParseTime(absl::RFC3339_full, match.str(1), &start, nullptr) &&
         absl::ParseTime(absl::RFC3339_full, match.str(2), &end, nullptr) && end - start <= kMaxLostTime;
}

}  // namespace

CallHistory::CallHistory(SimulatedSystem& system, const FaultHistory& faults, RunReport& report,
                         traffic::CallIndex index)
    : system_(system), model_(system.get_model()), faults_(faults), report_(report), index_(index) {
  const traffic::CallPlan plan = model_.plan_call(index);
  call_ids_ = plan.call_ids;
  const std::shared_ptr<const ClusterView> view = system.get_membership().get_view();
  for (const int node : model_.list_call_nodes(index)) {
    const std::string site = system.get_plan().get_site(model_.get_topology().get_nodes()[node].name);
    sites_.insert(site);
    // A site with too few failure domains also stores its calls in another one.
    for (const pb::NodeInfo* store : view->get_store_pools().get_site_pool(site).get_nodes())
      sites_.insert(store->site());
  }
  callee_number_ = plan.callee_number;
  range_ = {SimulatedSystem::kTrafficStartTime + model_.get_calls()[index].start,
            SimulatedSystem::kTrafficStartTime + plan.end};
}

void CallHistory::note_call_id_reuse(CallHistory& earlier) {
  if (earlier.call_ids_[0] != call_ids_[0]) return;
  earlier.reuse_time_ = std::min(earlier.reuse_time_, range_.start);
  is_reuse_ = true;
  other_calls_.push_back(earlier.index_);
  earlier.other_calls_.push_back(index_);
}

// True if one of the call's nodes has one of `windows` between the call's start and its deadline for sealing.
bool CallHistory::is_affected(const std::vector<traffic::NodeWindow>& windows) const {
  return std::ranges::any_of(windows, [&](const traffic::NodeWindow& window) {
    return window.end >= range_.start && window.start <= range_.end + traffic::kMaxSealDelay &&
           traffic::is_call_machine(model_, index_, window.node);
  });
}

void CallHistory::note_effect(std::string_view effect) {
  if (effect_.empty()) effect_ = fmt::format("call {} ({}): {}", index_, describe_call(), effect);
}

std::string CallHistory::describe_call() const {
  return fmt::format("{:.3f} to {:.3f} s, {}", to_traffic_seconds(range_.start),
                     to_traffic_seconds(range_.end),
                     fmt::join(model_.get_calls()[index_].features.get_names(), " "));
}

bool CallHistory::is_partly_deleted(const pb::Manifest& manifest) const {
  return deletion_ == Progress::kRequested && has_gap(manifest, "deleted");
}

bool CallHistory::is_past_retention() const {
  return system_.get_time() > range_.start + system_.get_plan().retention - kSecond;
}

bool CallHistory::may_have_expired() const { return keeping_ != Progress::kConfirmed && is_past_retention(); }

// Returns the time from which a node can capture and publish the silence after the call.
Timestamp CallHistory::find_silence_time(int node_index) const {
  const std::string& node = model_.get_topology().get_nodes()[node_index].name;
  if (!system_.find_rings(node)) return kMaxTimestamp;
  Timestamp time = range_.end;
  for (const traffic::NodeWindow& window : faults_.get_fault_windows()) {
    if (window.node == node && window.start <= time + kTailDuration) time = std::max(time, window.end);
  }
  return time;
}

bool CallHistory::have_all_nodes_failed(Timestamp time) const {
  return std::ranges::all_of(model_.list_call_nodes(index_), [&](int node_index) {
    const std::string& node = model_.get_topology().get_nodes()[node_index].name;
    return !system_.find_rings(node) ||
           std::ranges::any_of(faults_.get_fault_windows(), [&](const traffic::NodeWindow& window) {
             return window.node == node && window.start <= time && time < window.end;
           });
  });
}

Timestamp CallHistory::get_seal_deadline() const {
  Timestamp deadline = range_.end + traffic::kMaxSealDelay;
  // Without a BYE, only the silence on a media node distinguishes an ended call from one in progress.
  const traffic::CallOutline& outline = model_.get_calls()[index_];
  if (outline.has_feature(Feature::kMissingBye)) {
    Timestamp silence_time = find_silence_time(outline.gateways[0]);
    if (!outline.has_feature(Feature::kDirectMedia))
      silence_time = std::min(silence_time, find_silence_time(outline.relay));
    deadline = std::min(silence_time, range_.end + kInactivityTimeout) + traffic::kMaxSealDelay;
  }
  // A multiple failure can hide the end of the call from all its nodes, so that only a timeout ends it.
  const bool has_node_fault = is_touched();
  const auto find_failure_end = [&] {
    return faults_.find_multiple_failure_end({range_.start, deadline}, sites_, has_node_fault);
  };
  if (has_node_fault && find_failure_end()) deadline += kInactivityTimeout;
  for (std::optional<Timestamp> end; (end = find_failure_end()) && *end + traffic::kMaxSealDelay > deadline;)
    deadline = *end + traffic::kMaxSealDelay;
  return deadline;
}

Task<> CallHistory::delete_call(SimulatedClient client) {
  if (!is_sealed() || deletion_ == Progress::kConfirmed || may_have_expired()) co_return;
  spdlog::info("simulation: deleting call {} on {}", index_, client.get_node());
  deletion_ = Progress::kRequested;
  const StatusOr<DeletionRemainder> remainder = co_await client.delete_call(*sealed_manifest_);
  if (!remainder.ok()) co_return;
  deletion_ = Progress::kConfirmed;
  announced_parts_.add_deletion(*sealed_manifest_, *remainder);
}

// Does what a user does with a part that the answer to a deletion has announced.
Task<Status> CallHistory::delete_remaining_part(Request request, pb::Manifest manifest) {
  RemainingPart part{.is_announced = announced_parts_.has_part(manifest),
                     .has_fault = is_affected(faults_.get_fault_windows()),
                     .is_overdue = request.start >= get_seal_deadline()};
  CO_RETURN_IF_ERROR(check_remaining_part(manifest, part, packet_hashes_));
  report_.count_path("remaining part of a deleted call");
  if (manifest.state() == pb::Manifest::NOT_YET_SEALED) co_return absl::OkStatus();
  if (manifest.state() == pb::Manifest::SEALED) {
    const StatusOr<std::string> dump = co_await request.client.fetch_dump(manifest);
    if (!dump.ok()) co_return check_failure(request, "fetch_failure", dump.status());
    part.packet_hashes = hash_packets(*dump);
    part.has_foreign_packet =
        traffic::check_call(model_, index_, format_manifest_json(manifest), *dump, make_check_options({}))
            .violations.contains(Violation::kForeignPacket);
    CO_RETURN_IF_ERROR(check_remaining_part(manifest, part, packet_hashes_));
  }
  const StatusOr<DeletionRemainder> remainder = co_await request.client.delete_call(manifest);
  if (!remainder.ok()) co_return check_failure(request, "deletion_failure", remainder.status());
  announced_parts_.add_deletion(manifest, *remainder);
  co_return absl::OkStatus();
}

Task<> CallHistory::keep_call(SimulatedClient client) {
  if (!is_sealed() || keeping_ == Progress::kConfirmed || may_have_expired()) co_return;
  spdlog::info("simulation: keeping call {} on {}", index_, client.get_node());
  keeping_ = Progress::kRequested;
  if ((co_await client.keep_call(*sealed_manifest_)).ok()) keeping_ = Progress::kConfirmed;
}

Task<> CallHistory::check_call(SimulatedClient client, Phase phase) {
  if (has_failed_) co_return;
  const Status status = co_await check_answer({client, phase, system_.get_time()});
  if (status.ok()) co_return;
  has_failed_ = true;
  report_.check_status(absl::InternalError(
      fmt::format("{}; answered by {} at {:.3f} s for call {} {} ({})", get_message(status),
                  client.get_node(), system_.get_traffic_seconds(), index_, call_ids_[0], describe_call())));
}

// True if `manifest` has no numbers, and precedes a reuse of the Call-ID by less than a fault's clock error.
bool CallHistory::has_uncertain_owner(const pb::Manifest& manifest) const {
  const auto is_just_before = [&](Timestamp time) {
    const Timestamp end = time - kMaxClockError;
    return TimeRange{end - faults_.get_max_clock_error({time, time + 1}), end}.contains(manifest.start());
  };
  return manifest.legs(0).state().to_number().empty() &&
         !is_other_call_by_revision_.contains(manifest.revision()) &&
         ((is_reuse_ && is_just_before(range_.start)) ||
          (reuse_time_ != kMaxTimestamp && is_just_before(reuse_time_)));
}

// Such a manifest is that of another call only if all its packets are. That call's history then checks it.
Task<Status> CallHistory::identify_owners(Request request, const std::vector<pb::Manifest>& manifests) {
  for (const pb::Manifest& manifest : manifests) {
    if (manifest.state() != pb::Manifest::SEALED || !has_uncertain_owner(manifest)) continue;
    CO_ASSIGN_OR_RETURN(const std::string dump, co_await request.client.fetch_dump(manifest));
    const auto owns_all_packets = [&](traffic::CallIndex index) {
      return !traffic::check_call(model_, index, format_manifest_json(manifest), dump, make_check_options({}))
                  .violations.contains(Violation::kForeignPacket);
    };
    is_other_call_by_revision_[manifest.revision()] =
        !owns_all_packets(index_) && std::ranges::any_of(other_calls_, owns_all_packets);
  }
  co_return absl::OkStatus();
}

// Calls with the same Call-ID have different callees, but a manifest has numbers only if a node saw its SIP.
bool CallHistory::is_other_call(const pb::Manifest& manifest) const {
  const bool is_reused = reuse_time_ != kMaxTimestamp;
  if (!is_reuse_ && !is_reused) return false;
  if (const auto entry = is_other_call_by_revision_.find(manifest.revision());
      entry != is_other_call_by_revision_.end())
    return entry->second;
  if (const pb::LegRecord& state = manifest.legs(0).state(); !state.to_number().empty())
    return state.to_number() != callee_number_ && state.from_number() != callee_number_;
  const auto may_start_after = [&](Timestamp time) {
    return manifest.start() >= time - kMaxClockError - faults_.get_max_clock_error({time, time + 1});
  };
  return (is_reuse_ && !may_start_after(range_.start)) || (is_reused && may_start_after(reuse_time_));
}

const pb::Manifest* CallHistory::select_manifest(const std::vector<pb::Manifest>& manifests) const {
  const pb::Manifest* nearest = nullptr;
  for (const pb::Manifest& manifest : manifests) {
    if (spdlog::should_log(spdlog::level::debug))
      spdlog::debug("call {}: {}", index_, format_manifest_json(manifest));
    if (is_other_call(manifest)) continue;
    if (!nearest || std::abs(manifest.start() - range_.start) < std::abs(nearest->start() - range_.start))
      nearest = &manifest;
  }
  return nearest;
}

Task<Status> CallHistory::check_answer(Request request) {
  const StatusOr<LookupAnswer> answer = co_await request.client.look_up_call(call_ids_[0]);
  // Until the retention ends, the remaining replica has the rows of a call that was found, or its deletion.
  const bool may_lack_rows = !was_found_ || is_past_retention();
  if (request.phase == Phase::kReplicasDestroyed && may_lack_rows &&
      reports_short_index_loss(answer.status()))
    co_return check_not_found(request, "");
  if (!answer.ok()) co_return check_failure(request, "lookup_failure", answer.status());
  if (const Status status = co_await identify_owners(request, answer->manifests);
      !status.ok() && !may_have_expired())
    co_return check_failure(request, "fetch_failure", status);
  const pb::Manifest* manifest = select_manifest(answer->manifests);
  is_pending_ = manifest && manifest->state() == pb::Manifest::NOT_YET_SEALED;
  if (request.phase == Phase::kRecovered) {
    const Timestamp lookup_end = system_.get_time();
    CO_RETURN_IF_ERROR(co_await check_other_legs(request, manifest));
    // The requests for the other legs are not part of this fetch.
    request.start += system_.get_time() - lookup_end;
  }
  if (!manifest) co_return check_not_found(request, answer->not_found_json);
  report_.count_path(fmt::format("answer: {}", get_state_name(manifest->state())));
  if (deletion_ == Progress::kConfirmed) co_return co_await delete_remaining_part(request, *manifest);
  was_found_ = true;
  if (!first_found_time_ && !has_uncertain_owner(*manifest)) first_found_time_ = system_.get_time();
  // A leg that was sealed by itself stays sealed when late records link it to a shed call.
  const bool may_have_late_link = manifest->state() == pb::Manifest::SEALED && manifest->legs_size() > 1 &&
                                  is_affected(faults_.get_fault_windows());
  if (is_shed_ && manifest->state() != pb::Manifest::NOT_CAPTURED && !may_have_late_link)
    co_return make_violation("no_longer_not_captured", get_state_name(manifest->state()));
  if (manifest->state() == pb::Manifest::SEALED) co_return co_await check_sealed_answer(request, *manifest);
  CO_RETURN_IF_ERROR(check_unsealed_answer(request, *manifest));
  if (!system_.get_plan().requests_early_seals || !is_pending_) co_return absl::OkStatus();
  co_return co_await check_early_seal(request, *manifest);
}

// Continues the lookup that gave the unsealed `manifest` as the API does. Every other call has a waiting
// client.
Task<Status> CallHistory::check_early_seal(Request request, pb::Manifest manifest) {
  const bool is_urgent = index_ % 2 == 0;
  const StatusOr<pb::Manifest> answer = co_await request.client.request_early_seal(manifest, is_urgent);
  if (!answer.ok()) co_return check_failure(request, "lookup_failure", answer.status());
  if (answer->state() != pb::Manifest::NOT_YET_SEALED) co_return absl::OkStatus();
  const bool has_fault = is_affected(faults_.get_fault_windows());
  if (!answer->has_early_revision()) {
    if (!early_manifest_ || may_have_expired()) co_return absl::OkStatus();
    co_return make_violation("revoked_early_seal", early_manifest_->revision());
  }
  const pb::Manifest& early = answer->early_revision();
  const Timestamp answer_time = system_.get_time();
  const StatusOr<std::string> dump = co_await request.client.fetch_dump(early);
  if (!dump.ok())
    co_return may_have_expired() ? absl::OkStatus() : check_failure(request, "fetch_failure", dump.status());
  CO_RETURN_IF_ERROR(compare_with_early_dump(early, *dump));
  if (!early_manifest_) {
    report_.count_path("early seal");
    if (answer_time <= range_.end + kMaxEarlySealDelay) report_.count_path("early seal in time");
  }
  early_manifest_ = early;
  early_dump_hash_ = hash_text(*dump);
  traffic::CheckOptions options = make_check_options(faults_.get_fault_windows());
  options.accepts_early_seal = true;
  traffic::CheckReport report = traffic::check_call(
      model_, index_, format_manifest_json(remove_recovery_lag(early, faults_.get_fault_windows())), *dump,
      options);
  if (has_fault) report.violations.erase(Violation::kNeedlessGap);
  if (const Status status = get_first_violation(report); !status.ok())
    co_return absl::InternalError("early_" + get_message(status));
  co_return update_packet_hashes(*dump);
}

Status CallHistory::compare_with_early_dump(const pb::Manifest& manifest, const std::string& dump) {
  const bool is_same_revision = early_manifest_ && early_manifest_->revision() == manifest.revision() &&
                                early_manifest_->complete_until() == manifest.complete_until();
  if (is_same_revision && hash_text(dump) != early_dump_hash_)
    return make_violation("changed_dump", "in the early revision " + manifest.revision());
  if (!early_manifest_ || is_same_revision) return absl::OkStatus();
  report_.count_path("revision after an early seal");
  const bool has_cause = manifest.packet_count() > early_manifest_->packet_count() ||
                         !manifest.gaps().empty() || is_affected(faults_.get_fault_windows());
  return has_cause ? absl::OkStatus() : make_violation("needless_revision", "the early one had every packet");
}

Status CallHistory::update_packet_hashes(const std::string& dump) {
  const std::vector<uint64_t> previous_hashes = std::exchange(packet_hashes_, hash_packets(dump));
  if (std::ranges::includes(packet_hashes_, previous_hashes)) return absl::OkStatus();
  return make_violation("shrunk_dump", "a packet of the previous revision is missing");
}

// The time limits hold on the client node outside storage failures.
Status CallHistory::check_failure(const Request& request, std::string_view kind, const Status& error) {
  report_.count_path("answer: unavailable");
  if (request.client.get_node() == SimulatedSystem::kClientName) note_effect(kind);
  const bool is_excused = request.phase == Phase::kFaults &&
                          (request.client.get_node() != SimulatedSystem::kClientName ||
                           faults_.find_multiple_failure_end({request.start, system_.get_time() + 1}, sites_,
                                                             /*has_node_fault=*/false));
  return is_excused ? absl::OkStatus() : make_violation(kind, get_message(error));
}

// `answer_json` is empty if the lookup returned only other calls with the same Call-ID.
Status CallHistory::check_not_found(const Request& request, const std::string& answer_json) try {
  if (deletion_ != Progress::kNone || may_have_expired()) {
    report_.count_path(may_have_expired() ? "answer: not_found after expiry"
                                          : "answer: not_found after deletion");
    if (!may_have_expired()) deletion_ = Progress::kConfirmed;
    return absl::OkStatus();
  }
  report_.count_path("answer: not_found");
  if (first_found_time_ || (was_found_ && !answer_json.empty()))
    return make_violation("no_longer_found", answer_json);
  const bool is_final = request.phase != Phase::kFaults;
  if (!is_final && request.start >= range_.start + kMaxIndexLag && !is_affected(faults_.get_fault_windows()))
    return make_violation("late_indexing", answer_json);
  const traffic::CheckOptions options = make_check_options(faults_.get_outages());
  if (is_final && traffic::has_capturable_invite(model_, index_, options))
    return make_violation("missing_call", answer_json);
  if (!answer_json.empty() &&
      !traffic::lists_hiding_outage(model_, index_, traffic::parse_reported_call(answer_json), options))
    return make_violation("false_not_found", answer_json);
  return absl::OkStatus();
} catch (const std::exception& error) {
  return make_violation("invalid_answer", fmt::format("{}: {}", error.what(), answer_json));
}

Status CallHistory::check_unsealed_answer(const Request& request, const pb::Manifest& manifest) {
  if (sealed_manifest_) {
    RETURN_IF_ERROR(check_revocation(*sealed_manifest_, manifest,
                                     {.call_range = range_,
                                      .has_fault = is_affected(faults_.get_fault_windows()),
                                      .was_confirmed = was_confirmed_}));
    if (!std::exchange(is_revoked_, true)) report_.count_path("revoked seal");
  }
  if (manifest.state() == pb::Manifest::NOT_CAPTURED) {
    is_shed_ = true;
    note_effect("not captured");
    if (faults_.may_shed(manifest.shed().node(), range_)) return absl::OkStatus();
    return make_violation("shed_call",
                          fmt::format("by {}: {}", manifest.shed().node(), manifest.shed().shed().reason()));
  }
  last_pending_time_ = request.start;
  if (request.start >= range_.end + traffic::kMaxSealDelay) note_effect("no seal");
  if (request.start < get_seal_deadline()) return absl::OkStatus();
  if (first_found_time_ && request.start < *first_found_time_ + kMaxSealDelayAfterReturn &&
      have_all_nodes_failed(get_seal_deadline()))
    return absl::OkStatus();
  return make_violation("late_seal",
                        fmt::format("the deadline was {:.3f} s", to_traffic_seconds(get_seal_deadline())));
}

Task<Status> CallHistory::check_sealed_answer(Request request, pb::Manifest manifest) {
  // The later part of a call that outlasts the retention is a call of its own.
  const bool is_remainder = may_have_expired() && sealed_manifest_ &&
                            sealed_manifest_->id() != manifest.id() && manifest.packet_count() > 0;
  if (is_remainder || is_partly_deleted(manifest)) {
    sealed_manifest_.reset();
    packet_hashes_.clear();
  }
  const std::optional<pb::Manifest> previous = std::exchange(sealed_manifest_, manifest);
  is_revoked_ = false;
  was_confirmed_ |= manifest.is_end_confirmed();
  const Timestamp now = system_.get_time();
  CO_RETURN_IF_ERROR(check_seal(
      manifest, {.call_range = range_,
                 .last_pending_time = last_pending_time_,
                 .answer_time = now,
                 .clock_tolerance = kMaxClockError + faults_.get_max_clock_error({range_.start, now}),
                 .has_fault = is_affected(faults_.get_fault_windows())}));
  if (!manifest.gaps().empty()) {
    const pb::ManifestGap& gap = manifest.gaps(0);
    note_effect(fmt::format("{} gap on {} at {:.3f} s: {}", gap.reason(), gap.node(),
                            to_traffic_seconds(gap.range().start()), gap.message()));
  }
  if (manifest.sealed_at() > manifest.end() + kMaxNormalSealDelay) note_effect("a later seal");
  if (now < range_.end) report_.count_path("sealed before its end");
  if (previous && manifest.packet_count() < previous->packet_count())
    co_return make_violation("shrunk_dump", fmt::format("from {} to {} packets", previous->packet_count(),
                                                        manifest.packet_count()));
  if (previous && manifest.revision() != previous->revision()) {
    report_.count_path("new revision");
    if (!may_revise_dump(*previous, manifest))
      co_return make_violation("needless_revision", "the previous one had no gap");
    if (request.phase == Phase::kDestroyed || request.phase == Phase::kReplicasDestroyed)
      co_return make_violation("changed_dump", "a machine was destroyed");
  }
  if (request.phase == Phase::kFaults && dump_hashes_.contains(manifest.revision()) &&
      system_.generate_random() % 4 != 0)
    co_return absl::OkStatus();

  const StatusOr<std::string> dump = co_await request.client.fetch_dump(manifest);
  if (!dump.ok())
    co_return may_have_expired() ? absl::OkStatus() : check_failure(request, "fetch_failure", dump.status());
  if (const Duration fetch_time = system_.get_time() - request.start; fetch_time > kMaxFetchTime)
    CO_RETURN_IF_ERROR(
        check_failure(request, "slow_fetch",
                      absl::DeadlineExceededError(fmt::format("{:.3f} s", traffic::to_seconds(fetch_time)))));
  if (system_.get_time() > range_.start + system_.get_plan().retention && keeping_ == Progress::kConfirmed)
    report_.count_path("answer: kept after expiry");
  co_return check_dump(request, manifest, *dump);
}

traffic::CheckOptions CallHistory::make_check_options(const std::vector<traffic::NodeWindow>& outages) const {
  const bool has_any_fault = std::ranges::any_of(faults_.get_fault_windows(), [&](const auto& window) {
    return window.end >= range_.start && window.start <= range_.end + traffic::kMaxSealDelay;
  });
  traffic::CheckOptions options{.checks_seal_delay = false,
                                .checks_ambiguous_gaps = !has_any_fault,
                                .outages = outages,
                                .standby_windows = system_.get_standby_windows()};
  options.clock_tolerance += faults_.get_max_clock_error({range_.start, range_.end + kTailDuration});
  return options;
}

Status CallHistory::check_dump(const Request& request, const pb::Manifest& manifest,
                               const std::string& dump) {
  const uint64_t dump_hash = hash_text(dump);
  const auto [known_dump, is_new_revision] = dump_hashes_.emplace(manifest.revision(), dump_hash);
  if (known_dump->second != dump_hash)
    return make_violation("changed_dump", "in revision " + manifest.revision());
  const bool is_final = request.phase == Phase::kRecovered;
  if (!is_new_revision && !is_final) return absl::OkStatus();

  // Until late data has been delivered, any fault may cause gaps. So may a refusal that a fault delayed.
  const bool has_late_refusal = has_gap(manifest, "shed");
  if (has_late_refusal && !is_affected(faults_.get_fault_windows()))
    return make_violation("partly_shed_call", manifest.id());
  traffic::CheckReport report = traffic::check_call(
      model_, index_,
      format_manifest_json(is_final ? manifest : remove_recovery_lag(manifest, faults_.get_fault_windows())),
      dump,
      make_check_options(is_final && !has_late_refusal ? faults_.get_outages()
                                                       : faults_.get_fault_windows()));
  if (is_final) {
    final_report_ = report;
    if (report.has_needless_ambiguous_gap) report_.count_path("needless ambiguous gap");
    report_.count_path("end: " + manifest.end_reason());
    for (const auto& [reason, occurrences] : report.gaps_by_reason) report_.count_path("gap: " + reason);
  } else if (is_affected(faults_.get_fault_windows())) {
    report.violations.erase(Violation::kNeedlessGap);
  }
  if (is_partly_deleted(manifest)) {
    report.violations.erase(Violation::kWrongLegs);
    report.violations.erase(Violation::kNeedlessGap);
  }
  RETURN_IF_ERROR(get_first_violation(report));
  if (!is_new_revision) return absl::OkStatus();
  if (!may_have_expired() && !is_partly_deleted(manifest))
    RETURN_IF_ERROR(compare_with_early_dump(manifest, dump));
  return update_packet_hashes(dump);
}

// A leg that was not linked has a dump of its own, whose gaps must cover the rest of the call.
Task<Status> CallHistory::check_other_legs(Request request, const pb::Manifest* manifest) {
  if (deletion_ != Progress::kNone || may_have_expired() || is_reuse_ || reuse_time_ != kMaxTimestamp)
    co_return absl::OkStatus();
  for (const std::string& call_id : std::span(call_ids_).subspan(1)) {
    const StatusOr<LookupAnswer> answer = co_await request.client.look_up_call(call_id);
    if (!answer.ok()) co_return check_failure(request, "lookup_failure", answer.status());
    for (const pb::Manifest& other : answer->manifests) {
      if ((manifest && other.id() == manifest->id()) || other.state() != pb::Manifest::SEALED) continue;
      report_.count_path("unlinked leg");
      spdlog::debug("call {}: {}", index_, format_manifest_json(other));
      const StatusOr<std::string> dump = co_await request.client.fetch_dump(other);
      if (!dump.ok()) co_return check_failure(request, "fetch_failure", dump.status());
      traffic::CheckReport report = traffic::check_call(model_, index_, format_manifest_json(other), *dump,
                                                        make_check_options(faults_.get_outages()));
      // The check of the first leg decides whether the outages excuse the missing link.
      report.violations.erase(Violation::kWrongLegs);
      report.violations.erase(Violation::kNeedlessGap);
      if (const Status status = get_first_violation(report); !status.ok())
        co_return absl::InternalError("unlinked_leg_" + get_message(status));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace callcap
