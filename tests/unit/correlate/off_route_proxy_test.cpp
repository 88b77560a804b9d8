// The call `first` is set up through proxies that add no Record-Route, so only its gateway sees the BYE. The
// call `next` goes directly to the gateway and gets the same addresses.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

using Path = std::vector<Endpoint>;

const Endpoint kCallerHop = {make_call(1).caller.address, 5060};
const Endpoint kProxyHop = make_endpoint(kProxy, 5060);
const Endpoint kOtherProxyHop = make_endpoint(kOtherProxy, 5060);
const Endpoint kOutsideHop = make_endpoint(kCarrier, 5060);
const Endpoint kGatewayHop = make_endpoint(kGateway, 5060);

enum class Offer : uint8_t { kInInvite, kInProgress, kWithoutAnswer };

struct Variant {
  std::string name;
  Path path = {kCallerHop, kProxyHop, kGatewayHop};
  Offer offer = Offer::kInInvite;
  std::string_view media_node = kRelay;
  std::string invite_headers;
  double end = 10;
  double next_start = 14;
};

void PrintTo(const Variant& variant, std::ostream* stream) { *stream << variant.name; }

std::string remove_body(const std::string& message) {
  return message.substr(0, message.find("Content-")) + "Content-Length: 0\r\n\r\n";
}

class OffRouteProxyTest : public ::testing::Test {
 protected:
  OffRouteProxyTest() {
    fabric.send_call(0, 2, make_call(3), 30);  // The gateway states that it only carries media.
    next.caller = next.caller_public = first.caller;
  }

  void set_media_node(std::string_view node) { first.access = next.access = make_endpoint(node, 10002); }

  // Sends `message` on each hop of `path`, or in reverse if it is a response.
  void send_along_path(double time, const Call& call, const Path& path, const std::string& message) {
    const bool is_response = message.starts_with("SIP/2.0");
    std::string vias;
    for (size_t index = 1; index < path.size(); ++index) {
      std::string copy = message;
      copy.insert(copy.find("Via"), "Contact: <sip:user@party.example>\r\n" + vias);
      const Hop hop = is_response ? Hop{path[index], path[index - 1]} : Hop{path[index - 1], path[index]};
      fabric.send_udp(time + (is_response ? -0.002 : 0.002) * index, {hop}, as_bytes(copy), call.id);
      vias.insert(0, fmt::format("Via: SIP/2.0/UDP proxy.example;branch=z9hG4bK{}\r\n", index));
    }
  }

  // The call is answered 0.3 s after `start`.
  void send_setup(double start, const Call& call, const Variant& variant) {
    const Path& path = variant.path;
    const auto make_message = [&](SipStep step, const Endpoint& party) {
      return make_sip_message(call.id, step, party == kGatewayHop ? call.access : call.caller);
    };
    std::string invite = make_message(SipStep::kInvite, path.front());
    invite.insert(invite.find("From"), variant.invite_headers);
    const std::string answer = make_message(SipStep::kAnswer, path.back());
    const Path ends = {path.front(), path.back()};
    send_along_path(start, call, path, variant.offer == Offer::kInProgress ? remove_body(invite) : invite);
    if (variant.offer == Offer::kInProgress) {
      send_along_path(start + 0.1, call, path, std::string(answer).replace(8, 3, "183"));
      std::string prack = make_sip_message(call.id, SipStep::kInvite, call.caller, 2);
      prack.replace(prack.find("2 INVITE"), 8, "2 PRACK").replace(0, 6, "PRACK");
      send_along_path(start + 0.12, call, ends, prack);
    }
    send_along_path(start + 0.3, call, path,
                    variant.offer == Offer::kInInvite ? answer : remove_body(answer));
    send_along_path(start + 0.31, call, ends, make_message(SipStep::kAck, path.front()));
  }

  void send_audio(double start, double end, const Call& call, uint32_t ssrc) {
    fabric.send_rtp(start + 0.01, end, {{call.caller, call.access}}, ssrc, call.id, -10.0 * ssrc);
    fabric.send_rtp(start + 0.015, end, {{call.access, call.caller}}, ssrc + 1, call.id, -20.0 * ssrc);
  }

  void send_bye(double time, const Call& call, const Path& path = {kCallerHop, kGatewayHop}) {
    send_along_path(time, call, path, make_sip_message(call.id, SipStep::kBye));
    send_along_path(time + 0.02, call, path, make_sip_message(call.id, SipStep::kByeResponse));
  }

  void send_call(double start, double end, const Call& call, const Variant& variant, uint32_t ssrc) {
    send_setup(start, call, variant);
    send_audio(start + 0.31, end, call, ssrc);
    send_bye(end, call, {variant.path.front(), variant.path.back()});
  }

  void send_both_calls(const Variant& variant, double next_end = 25) {
    set_media_node(variant.media_node);
    send_call(3, variant.end, first, variant, 10);
    send_call(variant.next_start, next_end, next, {.path = {variant.path.front(), variant.path.back()}}, 20);
  }

  static TimeRange get_range(double start, double end) { return {get_time(start), get_time(end)}; }

  Fabric fabric;
  Call first = make_call(1);
  Call next = make_call(2);
};

class OffRouteVariantTest : public OffRouteProxyTest, public ::testing::WithParamInterface<Variant> {};

TEST_P(OffRouteVariantTest, CallsAreExactWithoutAFault) {
  send_both_calls(GetParam());
  fabric.run_until(70);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_P(OffRouteVariantTest, CallsAreExactAfterAPartitionOfTheGateway) {
  send_both_calls(GetParam());
  fabric.get_node(kGateway).partition = get_range(2.5, 30);
  fabric.run_until(70);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_P(OffRouteVariantTest, OutageOfTheGatewayGivesNoForeignPacket) {
  send_both_calls(GetParam());
  fabric.get_node(kGateway).outage = get_range(2.5, 30);
  fabric.run_until(70);
  EXPECT_GT(fabric.check_call(first).captured_count, 0);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    , OffRouteVariantTest,
    ::testing::Values(
        Variant{.name = "OfferIn183", .offer = Offer::kInProgress},
        Variant{.name = "OfferWithoutAnswer",
                .path = {kGatewayHop, kProxyHop, kCallerHop},
                .offer = Offer::kWithoutAnswer},
        Variant{.name = "TwoProxies", .path = {kCallerHop, kProxyHop, kOtherProxyHop, kGatewayHop}},
        Variant{.name = "TwoProxiesOutbound", .path = {kGatewayHop, kProxyHop, kOtherProxyHop, kCallerHop}},
        Variant{.name = "OutsideHost", .path = {kCallerHop, kProxyHop, kOutsideHop, kGatewayHop}},
        Variant{.name = "OutsideHostOutbound", .path = {kGatewayHop, kOutsideHop, kProxyHop, kCallerHop}},
        Variant{.name = "TwoProxiesAndOutsideHost",
                .path = {kCallerHop, kProxyHop, kOtherProxyHop, kOutsideHop, kGatewayHop}},
        Variant{.name = "MediaOnTheProxy", .media_node = kProxy},
        Variant{.name = "RecordRouteOfAnEarlierHop",
                .invite_headers = "Record-Route: <sip:edge.example;lr>\r\n"},
        Variant{.name = "ShortCall", .end = 4.3, .next_start = 4.6}),
    ::testing::PrintToStringParamName());

TEST_F(OffRouteProxyTest, ProxyThatMissedTheInviteDoesNotConfirmTheCall) {
  send_both_calls({});
  fabric.get_node(kProxy).outage = get_range(2.6, 3.1);
  fabric.get_node(kGateway).partition = get_range(2.5, 30);
  fabric.run_until(70);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
  expect_exact_call(fabric, next);
}

TEST_F(OffRouteProxyTest, GatewayThatMissedBothSetupsGivesNoForeignPacket) {
  send_both_calls({.media_node = kGateway}, /*next_end=*/50);
  fabric.get_node(kGateway).outage = get_range(2.5, 16);
  fabric.run_until(100);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

TEST_F(OffRouteProxyTest, GatewayThatMissedTheSetupAttributesMediaThatStopsAtTheBye) {
  set_media_node(kGateway);
  send_call(3, 50, first, {}, 10);
  fabric.get_node(kGateway).outage = get_range(2.5, 16);
  fabric.run_until(100);
  EXPECT_GT(fabric.check_call(first).captured_count, 2 * 50 * 33);
}

}  // namespace
}  // namespace callcap::testing
