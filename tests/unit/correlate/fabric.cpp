#include "unit/correlate/fabric.h"

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>

#include <set>

#include "records/conversions.h"

namespace callcap::testing {
namespace {

constexpr Duration kStep = 100 * kMillisecond;
constexpr Duration kChannelDelay = 100 * kMillisecond;
constexpr double kHopSeconds = 0.0005;

LegId get_leg(const std::string& call_id) { return make_leg_id(call_id, "from-" + call_id, 0); }

bool has_leg(const Call& call, const LegId& leg) {
  return leg == get_leg(call.get_call_id()) || leg == get_leg(call.get_call_id() + call.b2bua_suffix);
}

}  // namespace

Route get_rtcp_route(Route route) {
  for (Hop& hop : route) {
    ++hop.source.port;
    ++hop.destination.port;
  }
  return route;
}

Call make_call(int number) {
  const Endpoint caller = make_endpoint(fmt::format("198.19.0.{}", number), 7000 + 2 * number);
  return {.id = fmt::format("call{}", number),
          .caller = caller,
          .caller_public = caller,
          .access = make_endpoint(kRelay, 10000 + 2 * number),
          .core = make_endpoint(kRelay, 20000 + 2 * number),
          .callee = make_endpoint(kGateway, 30000 + 2 * number)};
}

Fabric::Fabric(Layout layout, size_t memory_limit) : layout_(layout) {
  spdlog::cfg::load_env_levels();
  for (const std::string_view address : {kProxy, kOtherProxy, kRelay, kOtherRelay, kGateway}) {
    if (layout == Layout::kCluster) {
      topology_->add_address(*parse_ip_address(address), {std::string(address), *parse_ip_address(address)});
      topology_->set_site(std::string(address), "");
    }
    nodes_[get_node_name(address)];
  }
  locations_ = *topology_;
  for (auto& [name, node] : nodes_) {
    node.engine = std::make_unique<Engine>(
        EngineOptions{.node = name, .interfaces = {{"eth0"}}, .memory_limit = memory_limit}, topology_);
    node.engine->advance_time(now_);
  }
}

std::string Fabric::get_node_name(std::string_view address) const {
  return layout_ == Layout::kCluster ? std::string(address) : "file";
}

void Fabric::locate_address(std::string_view address, std::string_view node) {
  locations_.apply_change({.owners = {{*parse_ip_address(address), {{std::string(node)}}}}});
}

void Fabric::send_frame(double time, const IpAddress& source, const IpAddress& destination,
                        const Bytes& frame, const std::string& owner) {
  const auto get_clock_error = [&](const std::string& node) { return get_node(node).clock_error; };
  if (layout_ == Layout::kSingleFile)
    packets_.insert({get_time(time), {"file", Direction::kUnknown, frame, owner}});
  if (const AddressOwner* sender = locations_.find_owner(source, 0)) {
    packets_.insert(
        {get_time(time) + get_clock_error(sender->node), {sender->node, Direction::kEgress, frame, owner}});
  }
  if (const AddressOwner* receiver = locations_.find_owner(destination, 0)) {
    packets_.insert({get_time(time + kHopSeconds / 2) + get_clock_error(receiver->node),
                     {receiver->node, Direction::kIngress, frame, owner}});
  }
}

void Fabric::send_udp(double time, const Route& route, ByteView payload, const std::string& owner) {
  for (const auto& [source, destination] : route) {
    send_frame(time, source.address, destination.address,
               make_udp_frame(source, destination, payload, next_ip_id_++), owner);
    time += kHopSeconds;
  }
}

void Fabric::send_rtp(double start, double end, const Route& route, uint32_t ssrc, const std::string& owner,
                      double sequence_origin) {
  for (int index = 0; start + index * 0.02 < end - 1e-6; ++index) {
    const uint32_t sequence = std::lround((start - sequence_origin) * 50) + index;
    send_udp(start + index * 0.02, route, make_rtp_packet(ssrc, sequence, ssrc), owner);
  }
}

void Fabric::send_sip(double time, const Call& call, SipStep step, int invite_number) {
  const Endpoint proxy = make_endpoint(call.proxy, 5060);
  const Endpoint caller = {call.caller_public.address, 5060};
  const Endpoint callee = {call.callee.address, 5060};
  const auto send_hop = [&](double hop_time, const Hop& hop, const Endpoint& media) {
    const std::string suffix = hop.source == callee || hop.destination == callee ? call.b2bua_suffix : "";
    std::string message =
        make_sip_message(call.get_call_id() + suffix, step, media, invite_number, call.caller_number);
    if (!call.reused_id.empty())
      message.insert(message.find("\r\nFrom"), call.id);  // Changes the Via branch.
    if (call.is_proxy_off_route) {
      const bool has_proxy_via = hop.source == callee || hop.destination == callee;
      message.insert(message.find("Via"),
                     std::string("Contact: <sip:user@party.example>\r\n") +
                         (has_proxy_via ? "Via: SIP/2.0/UDP proxy.example;branch=z9hG4bK1\r\n" : ""));
    }
    send_udp(hop_time, {hop}, as_bytes(message), call.id);
  };
  const bool is_forward = is_request(step);
  send_hop(time, {is_forward ? caller : callee, proxy}, is_forward ? call.caller : call.callee);
  send_hop(time + 0.002, {proxy, is_forward ? callee : caller}, is_forward ? call.core : call.access);
}

void Fabric::start_call(double start, const Call& call, int invite_number) {
  send_sip(start, call, SipStep::kInvite, invite_number);
  send_sip(start + 0.3, call, SipStep::kAnswer, invite_number);
  send_sip(start + 0.31, call, SipStep::kAck, invite_number);
}

void Fabric::end_call(double time, const Call& call) {
  send_sip(time, call, SipStep::kBye);
  send_sip(time + 0.01, call, SipStep::kByeResponse);
}

void Fabric::send_call(double start, double end, const Call& call, uint32_t ssrc) {
  start_call(start, call);
  send_rtp(start + 0.32, end, get_caller_route(call), ssrc, call.id);
  send_rtp(start + 0.325, end, get_callee_route(call), ssrc + 1, call.id);
  for (int index = 0; start + 0.5 + 5 * index < end; ++index) {
    const double time = start + 0.5 + 5 * index;
    send_udp(time, get_rtcp_route(get_caller_route(call)), make_rtcp_packet(ssrc, index), call.id);
    send_udp(time + 0.1, get_rtcp_route(get_callee_route(call)), make_rtcp_packet(ssrc + 1, index), call.id);
  }
  end_call(end, call);
}

void Fabric::drop_ingress_packets(std::string_view address, double start, double end) {
  std::erase_if(packets_, [&](const auto& entry) {
    return entry.second.node == address && entry.second.direction == Direction::kIngress &&
           TimeRange{get_time(start), get_time(end)}.contains(entry.first);
  });
}

void Fabric::run_until(double time, const std::function<void(Timestamp)>& after_step) {
  while (now_ < get_time(time)) {
    run_step();
    if (after_step) after_step(now_);
  }
}

void Fabric::run_step() {
  for (auto entry = packets_.lower_bound(now_); entry != packets_.end() && entry->first < now_ + kStep;
       ++entry) {
    const auto& [time, packet] = *entry;
    const Node& node = nodes_.at(packet.node);
    const Observation observation{.time = time, .frame = packet.frame, .direction = packet.direction};
    if (!node.outage.contains(time)) node.engine->add_observations({&observation, 1});
  }
  now_ += kStep;
  for (auto& [name, node] : nodes_) {
    if (node.outage.contains(now_)) continue;
    if (node.outage.end == now_) node.engine->add_capture_loss({node.outage_scope, node.outage});
    if (node.partition.contains(now_)) node.engine->report_isolation();
    node.engine->advance_time(now_);
    collect_output(node);
    if (node.partition.contains(now_)) continue;
    std::erase_if(node.outbox, [&](const auto& entry) {
      const auto& [arrival_time, message] = entry;
      if (arrival_time <= now_) nodes_.at(message.destination).engine->add_peer_update(message.update);
      return arrival_time <= now_;
    });
  }
}

void Fabric::finish_input() {
  for (auto& [name, node] : nodes_) {
    node.engine->finish_input();
    collect_output(node);
  }
}

void Fabric::add_node(const std::string& address) {
  nodes_[address];
  move_to_site(address, "");
}

void Fabric::move_to_site(std::string_view address, const std::string& site) {
  topology_->set_site(get_node_name(address), site);
  for (auto& [name, node] : nodes_) {
    node.engine = std::make_unique<Engine>(EngineOptions{.node = name, .interfaces = {{"eth0"}}}, topology_);
    node.engine->advance_time(now_);
  }
}

void Fabric::replace_engine(std::string_view address) {
  Node& node = get_node(address);
  node.engine->finish_input();
  collect_output(node);
  const EngineOptions options{.node = get_node_name(address),
                              .incarnation = static_cast<uint64_t>(now_),
                              .state_start = now_,
                              .interfaces = {{"eth0"}}};
  node.engine = std::make_unique<Engine>(options, topology_);
  node.engine->advance_time(now_);
}

void Fabric::collect_output(Node& node) const {
  EngineOutput output = node.engine->take_output();
  for (const AddressedPeerUpdate& update : output.peer_updates) {
    const Timestamp arrival_time = std::max(now_, update.send_time) + kChannelDelay;
    // As in PeerOutbox, a request includes the updates that wait.
    for (auto& [earlier_time, earlier] : node.outbox) {
      if (earlier.destination == update.destination) earlier_time = std::min(earlier_time, arrival_time);
    }
    node.outbox.emplace_back(arrival_time, update);
  }
  std::ranges::move(output.peer_updates, std::back_inserter(node.sent_updates));
  EXPECT_EQ(node.engine->get_statistics().unaccounted_packet_count, 0);
  std::ranges::move(output.fragments, std::back_inserter(node.fragments));
  std::ranges::move(output.records, std::back_inserter(node.records));
  std::ranges::move(output.filter_updates, std::back_inserter(node.filter_updates));
  std::ranges::move(output.losses, std::back_inserter(node.losses));
  node.complete_times.push_back(output.complete_until);
}

CallResult Fabric::check_call(const Call& call) const {
  CallResult result;
  for (const auto& [name, node] : nodes_) {
    std::set<std::pair<Timestamp, Bytes>> missing;
    std::set<uint64_t> resolved_keys;
    std::set<std::tuple<LegId, int64_t, uint32_t, uint32_t, Bytes>> track_packets;
    const std::vector<pb::Record> gap_records = get_records(call, name, pb::Record::kGap);
    for (const auto& [time, packet] : packets_) {
      if (packet.node == name && packet.owner == call.id && time < now_) missing.emplace(time, packet.frame);
    }
    for (const auto& [content, placement_key, record, storage_key, origin] : node.fragments) {
      const Fragment fragment = parse_fragment(content).value();
      const Timestamp scope_time = record.time() - record.fragment().call_age_milliseconds() * kMillisecond;
      const auto claims_fragment = [&](const pb::Record& gap) {
        return gap.gap().claims_withheld() && call.scope.contains(gap.time()) &&
               std::ranges::count(record.withheld().resolved_gap_keys(), gap.gap().key()) != 0;
      };
      if (record.has_withheld() ? std::ranges::none_of(gap_records, claims_fragment)
                                : !has_leg(call, fragment.leg) || !call.scope.contains(scope_time))
        continue;
      for (const uint64_t key :
           (record.has_withheld() ? record.withheld() : record.fragment()).resolved_gap_keys())
        resolved_keys.insert(key);
      for (const Track& track : fragment.tracks) {
        EXPECT_EQ(std::ranges::count(fragment.tracks, track.key, &Track::key), 1);
        for (const PacketRecord& packet : track.packets) {
          Bytes frame(get_frame_size(track, packet));
          write_frame(fragment, track, packet, frame.data());
          // A later version of a track repeats its packets.
          if (!track_packets.emplace(fragment.leg, fragment.slice, track.key, packet.time_offset, frame)
                   .second)
            continue;
          const bool is_expected =
              missing.erase({get_slice_start(fragment.slice) + packet.time_offset, frame}) > 0;
          ++(is_expected ? result.captured_count : result.foreign_count);
        }
      }
    }
    std::vector<TimeRange> gaps;
    for (const pb::Record& record : gap_records) {
      if (record.gap().is_resolved()) resolved_keys.insert(record.gap().key());
    }
    for (const pb::Record& record : gap_records) {
      if (!resolved_keys.contains(record.gap().key())) gaps.push_back(from_proto(record.gap().range()));
    }
    result.gap_count += gaps.size();
    for (const pb::Loss& loss : node.losses) gaps.push_back(from_proto(loss.range()));
    for (const auto& packet : missing) {
      const bool is_in_gap =
          std::ranges::any_of(gaps, [&](const TimeRange& gap) { return gap.contains(packet.first); });
      ++(is_in_gap ? result.withheld_count : result.lost_count);
    }
  }
  return result;
}

std::vector<pb::Record> Fabric::get_records(const Call& call, std::string_view address,
                                            pb::Record::FactCase fact) const {
  std::vector<pb::Record> records;
  for (const pb::Record& record : nodes_.at(get_node_name(address)).records) {
    if (record.fact_case() == fact && has_leg(call, from_proto(record.leg()))) records.push_back(record);
  }
  return records;
}

void expect_exact_call(const Fabric& fabric, const Call& call) {
  const CallResult result = fabric.check_call(call);
  EXPECT_GT(result.captured_count, 0) << call.id;
  EXPECT_EQ(result.foreign_count, 0) << call.id;
  EXPECT_EQ(result.lost_count, 0) << call.id;
  EXPECT_EQ(result.withheld_count, 0) << call.id;
  EXPECT_EQ(result.gap_count, 0) << call.id;
}

void expect_call_with_gaps(const Fabric& fabric, const Call& call) {
  const CallResult result = fabric.check_call(call);
  EXPECT_EQ(result.foreign_count, 0) << call.id;
  EXPECT_EQ(result.lost_count, 0) << call.id;
  EXPECT_GT(result.withheld_count, 0) << call.id;
}

}  // namespace callcap::testing
