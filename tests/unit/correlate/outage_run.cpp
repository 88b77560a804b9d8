#include "unit/correlate/outage_run.h"

#include "index/tombstones.h"
#include "manifest/deletions.h"
#include "manifest/gaps.h"
#include "manifest/manifest.h"
#include "records/conversions.h"

namespace callcap::testing {
namespace {

constexpr std::array kNodes = {kProxy, kRelay, kGateway};
constexpr double kTailSeconds = 45;

}  // namespace

OutageRun::OutageRun(const OutageScenario& scenario) : scenario_(scenario), script_(fabric_, scenario.path) {
  script_.start_call("first");
  scenario.first_flow(script_);
  deletion_time_ = get_time(script_.get_next_step_time());
  if (scenario.late_flow) {
    script_.start_late_messages();
    scenario.late_flow(script_);
  }
  script_.skip_time(scenario.pause_seconds);
  script_.start_call("second");
  script_.set_callee_number(scenario.second_callee);
  scenario.second_flow(script_);
}

std::set<std::string> OutageRun::find_violations(
    const std::vector<std::pair<size_t, size_t>>& missed_ranges) {
  for (const auto& [first_step, last_step] : missed_ranges) {
    const double start = script_.get_steps()[first_step].time;
    const double end = script_.get_steps()[last_step].time + CallScript::kStepSeconds;
    fabric_.run_until(start);
    fabric_.get_node(scenario_.failed_node).outage = outages_.emplace_back(get_time(start), get_time(end));
    if (scenario_.loses_state) fabric_.replace_engine(scenario_.failed_node);
    fabric_.run_until(end);
    if (scenario_.loses_state) fabric_.replace_engine(scenario_.failed_node);
  }
  fabric_.run_until(script_.get_next_step_time() + kTailSeconds);
  fabric_.finish_input();
  collect_records();
  check_calls();
  if (violations_.empty()) check_deletion();
  return violations_;
}

void OutageRun::collect_records() {
  for (const std::string_view name : kNodes) {
    const Fabric::Node& node = fabric_.get_node(name);
    for (const pb::Record& record : node.records) records_.push_back(&record);
    for (const EmittedFragment& fragment : node.fragments) {
      records_.push_back(&fragment.record);
      const Timestamp slice_start = get_slice_start(fragment.record.fragment().slice());
      std::vector<PacketKey>& packets = fragment_packets_[&fragment.record];
      for (const Track& track : parse_tracks(fragment)) {
        for (const PacketRecord& packet : track.packets)
          packets.emplace_back(name, slice_start + packet.time_offset);
      }
    }
  }
  for (const auto& [time, packet] : fabric_.get_packets()) owners_[{packet.node, time}] = packet.owner;
}

CoverageTable OutageRun::make_coverage() const {
  CoverageTable table;
  const auto add_entry = [&](std::string_view node, TimeRange range, Timestamp state_start) {
    pb::Coverage entry;
    entry.set_node(std::string(node));
    *entry.mutable_range() = to_proto(range);
    entry.set_state_start(state_start);
    entry.set_sip_role(node == kProxy ? pb::Coverage::TRANSIT : pb::Coverage::ENDPOINT);
    add_coverage_entry(table, entry);
  };
  for (const std::string_view node : kNodes) {
    Timestamp start = get_time(0) - kDay;
    Timestamp state_start = 0;
    for (const TimeRange& outage : node == scenario_.failed_node ? outages_ : std::vector<TimeRange>()) {
      add_entry(node, {start, outage.start}, state_start);
      start = outage.end;
      if (scenario_.loses_state) state_start = outage.end;
    }
    add_entry(node, {start, get_time(0) + kDay}, state_start);
  }
  return table;
}

std::set<OutageRun::PacketKey> OutageRun::list_packets(const callcap::Call& call) const {
  std::set<PacketKey> packets;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment))
    packets.insert(fragment_packets_.at(record).begin(), fragment_packets_.at(record).end());
  return packets;
}

std::map<std::string, size_t> OutageRun::count_packets_by_owner(const Records& records) const {
  std::map<std::string, size_t> counts;
  for (const callcap::Call& call : assemble_calls(records)) {
    if (call.deletion_end != 0) continue;
    for (const PacketKey& packet : list_packets(call)) ++counts[owners_.at(packet)];
  }
  return counts;
}

// True if the proxy has an outage in the call `owner`, and no message before it has a transaction or dialog
// in common with the next one, or if the proxy lost its state before it had to publish that identifier.
bool OutageRun::can_be_split(const std::string& owner) const {
  if (scenario_.failed_node != kProxy || scenario_.path.callee == kGateway) return false;
  std::set<std::string> known_identifiers;
  Timestamp previous_time = 0;
  for (const CallScript::Step& step : script_.get_steps()) {
    const Timestamp time = get_time(step.time);
    const auto next_outage = std::ranges::upper_bound(outages_, time, {}, &TimeRange::end);
    if (step.call != owner || (next_outage != outages_.end() && next_outage->contains(time))) continue;
    const bool follows_outage =
        next_outage != outages_.begin() && std::prev(next_outage)->end > previous_time;
    if (previous_time != 0 && follows_outage &&
        std::ranges::find_first_of(step.identifiers, known_identifiers) == step.identifiers.end())
      return true;
    previous_time = time;
    if (!scenario_.loses_state || next_outage == outages_.end() || time + kSecond < next_outage->start)
      known_identifiers.insert(step.identifiers.begin(), step.identifiers.end());
  }
  return false;
}

void OutageRun::check_calls() {
  const CoverageTable coverage = make_coverage();
  std::map<std::string, std::vector<bool>> parts;  // By owner: whether each lists a related call.
  for (const callcap::Call& call : assemble_calls(records_)) {
    const std::set<PacketKey> packets = list_packets(call);
    std::set<std::string> call_owners;
    for (const PacketKey& packet : packets) call_owners.insert(owners_.at(packet));
    const CallEnd end = find_call_end(call, coverage);
    const pb::Manifest manifest = build_manifest(call, end, coverage, end.time + kMinute, end.time + kMinute);
    const std::vector<pb::ManifestGap> gaps = find_live_gaps(call, end, coverage);
    const auto states_doubt = [](const pb::ManifestGap& gap) {
      return gap.message().find("another call with the same Call-ID and tags") != std::string::npos;
    };
    if (call_owners.size() > 1) violations_.insert("foreign");
    if (call_owners.size() > 1 &&
        (std::ranges::none_of(gaps, states_doubt) || !manifest.may_include_other_call()))
      violations_.insert("unstated_merge");
    if (call_owners.size() != 1) continue;
    const std::string& owner = *call_owners.begin();
    parts[owner].push_back(std::ranges::any_of(
        call.legs, [](const CallLeg& leg) { return leg.undecided_start || leg.has_undecided_successor; }));
    if (parts[owner].size() > 1 && !can_be_split(owner)) violations_.insert("split");
    if (parts[owner].size() > 1 && std::ranges::count(parts[owner], false) != 0)
      violations_.insert("unrelated");
    if (script_.has_end(owner) && end.time > get_time(script_.get_next_step_time() + kTailSeconds))
      violations_.insert("unended");
    for (const auto& [packet, packet_owner] : owners_) {
      const auto covers_packet = [&](const pb::ManifestGap& gap) {
        return gap.node() == packet.first && from_proto(gap.range()).contains(packet.second);
      };
      if (packet_owner == owner && !packets.contains(packet) && std::ranges::none_of(gaps, covers_packet))
        violations_.insert("silent_loss");
    }
  }
}

void OutageRun::check_deletion() {
  Records known = records_;
  std::erase_if(known, [&](const pb::Record* record) { return record->time() >= deletion_time_; });
  std::vector<pb::Record> tombstones;
  for (const callcap::Call& call : assemble_calls(known)) {
    std::vector<LegScope> legs;
    for (const CallLeg& leg : call.legs) legs.push_back(make_leg_scope(leg));
    std::ranges::move(make_tombstones(legs, call.find_record_range().start, find_deletion_end(call)),
                      std::back_inserter(tombstones));
  }
  if (tombstones.empty()) return;
  Records remaining = records_;
  for (const pb::Record& tombstone : tombstones) {
    std::erase_if(remaining, [&](const pb::Record* record) {
      return from_proto(record->leg()) == from_proto(tombstone.leg()) &&
             applies_to_node(tombstone.deletion(), record->node()) &&
             TimeRange{tombstone.time(), tombstone.deletion().end()}.contains(get_scope_time(*record));
    });
    remaining.push_back(&tombstone);
  }
  std::map<std::string, size_t> counts = count_packets_by_owner(remaining);
  if (counts["first"] != 0) violations_.insert("revived");
  if (counts["second"] != count_packets_by_owner(records_)["second"]) violations_.insert("erased");
}

}  // namespace callcap::testing
