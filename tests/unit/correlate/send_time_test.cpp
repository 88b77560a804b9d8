#include <gmock/gmock.h>

#include "proto/correlate.pb.h"
#include "proto/signaling.pb.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Returns the kinds of the items that `source` has sent at once to `destination`.
std::set<std::string> list_urgent_items(Fabric& fabric, std::string_view source,
                                        std::string_view destination) {
  std::set<std::string> kinds;
  for (const AddressedPeerUpdate& addressed : fabric.get_node(source).sent_updates) {
    if (addressed.destination != destination || addressed.send_time != 0) continue;
    for (const std::string& serialized : addressed.update.media()) {
      if (pb::MediaItem item; item.ParseFromString(serialized) && item.has_attribution())
        kinds.insert("attribution");
    }
    for (const std::string& serialized : addressed.update.signaling()) {
      pb::SignalingItem item;
      item.ParseFromString(serialized);
      if (item.has_binding_start()) kinds.insert("binding");
      if (item.has_media_state()) kinds.insert(item.media_state().is_stopped() ? "media stop" : "media");
      if (item.has_ended_binding_id() && item.is_ended_by_message() && item.time() > get_time(15))
        kinds.insert("end");
    }
  }
  return kinds;
}

// The answer follows the offer by 2 s.
void send_call_without_end(Fabric& fabric, const Call& call, double media_end) {
  fabric.send_sip(11.2, call, SipStep::kInvite);
  fabric.send_sip(13.2, call, SipStep::kAnswer);
  fabric.send_sip(13.21, call, SipStep::kAck);
  fabric.send_rtp(13.22, media_end, get_caller_route(call), 10, call.id);
  fabric.send_rtp(13.225, media_end, get_callee_route(call), 11, call.id);
}

TEST(SendTime, OrdinaryCallSendsAtOnceOnlyTheBindingsAndVerdictsThatTheReceiverLacks) {
  Fabric fabric;
  const Call call = make_call(1);
  // The relay learns from this call that the gateway forwards no media.
  fabric.send_call(1, 4, make_call(2), 20);
  send_call_without_end(fabric, call, 50.5);
  fabric.end_call(50.5, call);
  fabric.run_until(10);
  for (const std::string_view node : {kProxy, kRelay, kGateway}) fabric.get_node(node).sent_updates.clear();
  fabric.run_until(60);
  expect_exact_call(fabric, call);
  EXPECT_THAT(list_urgent_items(fabric, kProxy, kRelay), ElementsAre("binding"));
  EXPECT_THAT(list_urgent_items(fabric, kRelay, kGateway), ElementsAre("attribution"));
  EXPECT_THAT(list_urgent_items(fabric, kRelay, kProxy), IsEmpty());
  EXPECT_THAT(list_urgent_items(fabric, kProxy, kGateway), IsEmpty());
  EXPECT_THAT(list_urgent_items(fabric, kGateway, kRelay), IsEmpty());
  EXPECT_THAT(list_urgent_items(fabric, kGateway, kProxy), IsEmpty());
}

TEST(SendTime, StopOfMediaIsSentAtOnce) {
  Fabric fabric;
  send_call_without_end(fabric, make_call(1), 20);
  fabric.run_until(50);
  EXPECT_THAT(list_urgent_items(fabric, kRelay, kProxy), ElementsAre("media stop"));
}

}  // namespace
}  // namespace callcap::testing
