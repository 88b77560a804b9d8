#include "unit/signaling/tracker_fixture.h"

#include <fmt/core.h>

#include "base/directory_name.h"
#include "proto/questions.pb.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap::test_packets {

std::string format_sdp(const std::string& endpoint, const std::string& extra_lines) {
  const Endpoint parsed = make_endpoint(endpoint);
  return fmt::format("v=0\r\nc=IN IP4 {}\r\nm=audio {} RTP/AVP 0\r\n{}", format_ip_address(parsed.address),
                     parsed.port, extra_lines);
}

std::string TestDialog::format_message(const std::string& method, int status, const std::string& sdp) const {
  const bool is_invite_transaction = method == "INVITE" || method == "CANCEL";
  return fmt::format(
      "{}\r\nVia: SIP/2.0/UDP host;branch=z9hG4bK{}{}{}\r\n{}From: <sip:15550100@host>;tag={}\r\nTo: "
      "<sip:15550199@host>{}\r\n"
      "Call-ID: {}\r\nCSeq: {} {}\r\nContent-Type: application/sdp\r\nContent-Length: {}\r\n\r\n{}",
      status == 0 ? method + " sip:host SIP/2.0" : fmt::format("SIP/2.0 {} Reason", status),
      format_endpoint(flow.destination), is_invite_transaction ? "-" : method, sequence_number, headers,
      from_tag, to_tag.empty() ? "" : ";tag=" + to_tag, call_id, sequence_number, method, sdp.size(), sdp);
}

std::string TestDialog::format_invite(const std::string& sdp) const {
  TestDialog initial = *this;
  initial.to_tag.clear();
  return initial.format_message("INVITE", 0, sdp);
}

TrackerFixture::TrackerFixture() {
  topology_->add_address(*parse_ip_address("198.19.9.9"), {"relay", kControlHop.destination.address});
  for (const auto& [name, flow] :
       {std::pair("proxy", kCallerHop), {"gateway", kGatewayHop}, {"relay", kControlHop}}) {
    topology_->add_address(flow.destination.address, {name, flow.destination.address});
  }
  for (const char* name : {"proxy", "gateway", "relay", "tap"}) nodes[name].tracker = make_tracker(name);
  advance_time(0);
}

std::unique_ptr<Tracker> TrackerFixture::make_tracker(const std::string& name) const {
  TrackerOptions options{name, 0, {{"X-Operator-Parent"}, {".out"}}};
  options.input.hep_senders = {*parse_ip_prefix(name == "tap" ? "198.18.0.0/15" : "198.18.8.0/24")};
  return std::make_unique<Tracker>(options, name == "tap" ? std::make_shared<Topology>() : topology_);
}

void TrackerFixture::send_frame(const Flow& flow, const std::string& frame) {
  advance_time(kMillisecond);
  DecodedPacket packet;
  ASSERT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame), packet), DecodeResult::kDecoded);
  std::set<std::string> observers = {"tap"};
  for (const Endpoint& endpoint : {flow.source, flow.destination}) {
    if (const AddressOwner* owner = topology_->find_owner(endpoint.address, now))
      observers.insert(owner->node);
  }
  for (const std::string& name : observers) {
    if (nodes[name].is_capturing && may_be_signaling(packet))
      nodes[name].tracker->add_packet({now, as_bytes(frame)}, packet, kLinkTypeRawIp, 0);
  }
  collect_outputs();
}

void TrackerFixture::offer_call() {
  send_invite(incoming, format_sdp("198.18.0.1:4000"));
  send_response(incoming, 100);
  send_invite(outgoing, format_sdp("198.18.1.9:30002"));
  send_response(outgoing, 100);
}

void TrackerFixture::answer_call() {
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_response(incoming, 200, format_sdp("198.19.9.9:30000"));
}

void TrackerFixture::advance_time(Duration duration) {
  now += duration;
  for (auto& [name, node] : nodes) node.tracker->advance_time(now);
  collect_outputs();
}

void TrackerFixture::enlarge_cluster() {
  for (size_t index = 0; index < kMinDirectorySnifferCount; ++index)
    topology_->set_site(fmt::format("idle{}", index), "");
}

void TrackerFixture::route_question(Tracker& sender, const std::string& question) {
  pb::RoutedQuestion route;
  ASSERT_TRUE(route.mutable_question()->ParseFromString(question));
  const auto& hashes = route.question().call_id_hashes();
  const auto is_named_leg = [&](const pb::Record& record) {
    return (record.has_leg_state() || record.has_shed()) &&
           std::count(hashes.begin(), hashes.end(), record.leg().call_id_hash()) != 0;
  };
  for (const auto& [name, node] : nodes) {
    if (std::ranges::any_of(node.records, is_named_leg)) route.add_destinations(name);
  }
  sender.add_peer_item(kDirectoryName, route.SerializeAsString());
}

void TrackerFixture::collect_outputs() {
  for (bool has_items = true; std::exchange(has_items, false);) {
    for (auto& [name, node] : nodes) {
      const TrackerOutput output = std::exchange(node.tracker->get_output(), {});
      std::ranges::copy(output.packets, std::back_inserter(node.packets));
      std::ranges::copy(output.records, std::back_inserter(node.records));
      std::ranges::copy(output.peer_items, std::back_inserter(node.sent_items));
      node.loss_count += output.losses.size();
      for (const Binding& binding : output.bindings) node.bindings[binding.id] = binding;
      while (!delays_peer_items && node.delivered_item_count < node.sent_items.size()) {
        const PeerItem& item = node.sent_items[node.delivered_item_count++];
        if (item.destination == kDirectoryName) {
          route_question(*node.tracker, item.item);
        } else {
          nodes.at(item.destination).tracker->add_peer_item(name, item.item);
        }
        has_items = true;
      }
    }
  }
  for (auto& [name, node] : nodes) {
    const Bytes checkpoint = node.tracker->save_state();
    node.tracker = make_tracker(name);
    ASSERT_TRUE(node.tracker->restore_state(checkpoint).ok());
  }
}

std::vector<pb::Record> TrackerFixture::get_records(const std::string& node, pb::Record::FactCase fact) {
  advance_time(kSecond);
  advance_time(kSecond);
  std::vector<pb::Record> records = nodes.at(node).records;
  std::erase_if(records, [&](const pb::Record& record) { return record.fact_case() != fact; });
  return records;
}

pb::LegRecord TrackerFixture::get_leg_state(const std::string& node, const TestDialog& dialog) {
  pb::LegRecord state;
  for (const pb::Record& record : get_records(node, pb::Record::kLegState)) {
    if (from_proto(record.leg()) == dialog.get_leg()) state = record.leg_state();
  }
  return state;
}

std::vector<std::string> TrackerFixture::get_links(const std::string& node, const TestDialog& dialog) {
  std::vector<std::string> links;
  for (const pb::Record& record : get_records(node, pb::Record::kLink)) {
    const pb::LinkRecord& link = record.link();
    if (from_proto(record.leg()) != dialog.get_leg() || link.relation() == pb::LinkRecord::CHILD) continue;
    if (is_internal_link(link)) continue;
    links.push_back(fmt::format("{} {} {}{}", pb::LinkRecord::Relation_Name(link.relation()),
                                link.other_call_id(), link.evidence(), link.gap_key() == 0 ? "" : " gap"));
  }
  return links;
}

std::set<std::string> TrackerFixture::get_gap_reasons(const std::string& node, const TestDialog& dialog) {
  std::set<std::string> reasons;
  for (const pb::Record& record : get_records(node, pb::Record::kGap)) {
    if (from_proto(record.leg()) == dialog.get_leg()) reasons.insert(record.gap().reason());
  }
  return reasons;
}

std::set<std::string> TrackerFixture::get_open_bindings(const std::string& node) {
  std::set<std::string> result;
  for (const auto& [id, binding] : nodes.at(node).bindings) {
    if (binding.range.end == kMaxTimestamp)
      result.insert(fmt::format("{}-{}", binding.local.port, binding.peer.port));
  }
  return result;
}

size_t TrackerFixture::count_packets(const std::string& node, const TestDialog& dialog) {
  return std::ranges::count(nodes.at(node).packets, dialog.get_leg(),
                            [](const AssignedPacket& packet) { return packet.identity.leg; });
}

}  // namespace callcap::test_packets
