#include "traffic/features.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace callcap::traffic {
namespace {

using enum Feature;

enum Group {
  kNoGroup,
  kCodecGroup,
  kLinkGroup,
  kRelayGroup,
  kRetryGroup,
  kForkGroup,
  kEndingGroup,
  kRtcpGroup,
  kChangeGroup,
  kFaultGroup,
  kGroupCount
};

struct FeatureDefinition {
  std::string_view name;
  Group group;
  double default_share;
};

// In the order of Feature.
constexpr std::array<FeatureDefinition, kFeatureCount> kDefinitions = {{
    {"second_proxy", kNoGroup, 0.3},
    {"nat", kNoGroup, 0.2},
    {"early_media", kNoGroup, 0.3},
    {"media_before_sdp", kNoGroup, 0.1},
    {"gateway_hangup", kNoGroup, 0.4},
    {"network_loss", kNoGroup, 0.05},
    {"dtmf", kNoGroup, 0.1},
    {"prack", kNoGroup, 0.05},
    {"fast_port_reuse", kNoGroup, 0.3},
    {"spiral", kNoGroup, 0},
    {"late_offer", kNoGroup, 0},
    {"ipv6", kNoGroup, 0},
    {"ip_fragments", kNoGroup, 0},
    {"reused_call_id", kNoGroup, 0},
    {"equal_ssrc", kNoGroup, 0},
    {"stale_sender", kNoGroup, 0},
    {"pcma", kCodecGroup, 0.4},
    {"g729", kCodecGroup, 0.1},
    {"srtp", kCodecGroup, 0.1},
    {"dtls_srtp", kCodecGroup, 0},
    {"transcoding", kCodecGroup, 0},
    {"identical_rtp", kCodecGroup, 0},
    {"silence_suppression", kCodecGroup, 0},
    {"b2bua_x_cid", kLinkGroup, 0.08},
    {"b2bua_suffix", kLinkGroup, 0.06},
    {"b2bua_icid", kLinkGroup, 0.05},
    {"b2bua_session_id", kLinkGroup, 0.05},
    {"b2bua_media_address", kLinkGroup, 0.06},
    {"b2bua_constant_icid", kLinkGroup, 0},
    {"rtpproxy", kRelayGroup, 0.15},
    {"hidden_relay_control", kRelayGroup, 0.25},
    {"direct_media", kRelayGroup, 0},
    {"challenge_401", kRetryGroup, 0.03},
    {"challenge_407", kRetryGroup, 0.07},
    {"redirect", kRetryGroup, 0},
    {"failover", kForkGroup, 0.1},
    {"parallel_fork", kForkGroup, 0},
    {"rejected", kEndingGroup, 0.1},
    {"cancelled", kEndingGroup, 0.12},
    {"cancel_race", kEndingGroup, 0},
    {"missing_bye", kEndingGroup, 0},
    {"late_retransmission", kEndingGroup, 0},
    {"rtcp_mux", kRtcpGroup, 0.05},
    {"rtcp_attribute", kRtcpGroup, 0},
    {"reinvite", kChangeGroup, 0.05},
    {"hold", kChangeGroup, 0.02},
    {"update", kChangeGroup, 0.02},
    {"transfer", kChangeGroup, 0},
    {"t38", kChangeGroup, 0},
    {"video", kChangeGroup, 0},
    {"nat_rebinding", kChangeGroup, 0},
    {"fault_private_address", kFaultGroup, 0.004},
    {"fault_not_forwarded", kFaultGroup, 0.003},
    {"fault_silent_gateway", kFaultGroup, 0.003},
    {"fault_no_audio", kFaultGroup, 0},
    {"fault_lost_between_nodes", kFaultGroup, 0},
    {"fault_port_unreachable", kFaultGroup, 0},
    {"fault_wrong_latch", kFaultGroup, 0},
    {"fault_packet_loss", kFaultGroup, 0},
    {"fault_audio_stops", kFaultGroup, 0},
    {"delete_without_to_tag", kNoGroup, 0},
    {"delete_statistics", kNoGroup, 0},
    {"unannounced_early_media", kNoGroup, 0},
    {"undisclosed_relay_port", kNoGroup, 0},
    {"continuing_sender", kNoGroup, 0},
    {"sequence_jump", kNoGroup, 0},
    {"lost_ack", kNoGroup, 0},
    {"amr", kCodecGroup, 0},
    {"law_conversion", kCodecGroup, 0},
    {"ptime_10", kCodecGroup, 0},
    {"ptime_30", kCodecGroup, 0},
    {"srtp_forwarded", kCodecGroup, 0},
    {"srtp_to_rtp", kCodecGroup, 0},
    {"srtp_reencrypted", kCodecGroup, 0},
    {"rejected_404", kEndingGroup, 0},
    {"rejected_408", kEndingGroup, 0},
    {"rejected_480", kEndingGroup, 0},
    {"rejected_503", kEndingGroup, 0},
    {"sipp_echo", kNoGroup, 0},
    {"asterisk_native_bridge", kRelayGroup, 0},
    {"asterisk_core_bridge", kRelayGroup, 0},
    {"asterisk_transcoding", kRelayGroup, 0},
    {"asterisk_direct_media", kRelayGroup, 0},
    {"asterisk_unlinked", kNoGroup, 0},
    {"no_record_route", kNoGroup, 0},
    {"outside_parent", kNoGroup, 0},
    {"transfer_via_other_proxy", kNoGroup, 0},
}};

// From this index, a feature with the share 0 takes no random number. A seed of the default mix therefore
// gives the same calls in every release.
constexpr size_t kFirstConditionalDrawIndex = static_cast<size_t>(kFaultAudioStops);

// A call with any feature of `cause` loses the features of `excluded` and gains those of `implied`.
struct Rule {
  FeatureSet cause;
  FeatureSet excluded;
  FeatureSet implied;
};

constexpr FeatureSet kNoTalkFeatures = {kRejected, kCancelled, kCancelRace};

// The features that can accompany those of Asterisk, and kSippEcho.
constexpr FeatureSet kAsteriskCompatibleFeatures = {kAsteriskNativeBridge,
                                                    kAsteriskCoreBridge,
                                                    kAsteriskTranscoding,
                                                    kAsteriskDirectMedia,
                                                    kAsteriskUnlinked,
                                                    kSecondProxy,
                                                    kEarlyMedia,
                                                    kGatewayHangup,
                                                    kFastPortReuse,
                                                    kIpv6,
                                                    kEqualSsrc,
                                                    kPcma,
                                                    kIdenticalRtp,
                                                    kSippEcho,
                                                    kChallenge401,
                                                    kChallenge407,
                                                    kRejected,
                                                    kRejected404,
                                                    kRejected480,
                                                    kRejected503,
                                                    kCancelled};
constexpr FeatureSet kEchoCompatibleFeatures = {kSippEcho,
                                                kAsteriskNativeBridge,
                                                kAsteriskUnlinked,
                                                kSecondProxy,
                                                kFastPortReuse,
                                                kIpv6,
                                                kPcma,
                                                kB2buaXCid,
                                                kB2buaSuffix,
                                                kRtpproxy,
                                                kHiddenRelayControl,
                                                kChallenge401,
                                                kChallenge407};

constexpr Rule kRules[] = {
    {{kSippEcho}, {}, {kIdenticalRtp}},
    {kRejectionStatusFeatures, {}, {kRejected}},
    // The final gateway does not ring.
    {{kRejected408, kRejected503}, {kEarlyMedia, kUnannouncedEarlyMedia, kParallelFork}},
    {kNoTalkFeatures, kChangeFeatures},
    {kNoTalkFeatures, kFaultFeatures},
    {kNoTalkFeatures, {kStaleSender, kGatewayHangup, kDtmf}},
    {{kDirectMedia}, {kNat, kNatRebinding, kFaultPrivateAddress, kFaultNotForwarded, kB2buaMediaAddress}},
    {{kDirectMedia}, {kTranscoding, kFaultLostBetweenNodes, kFaultWrongLatch}},
    {{kIpv6}, {kNat, kNatRebinding, kFaultPrivateAddress}},
    {kFaultFeatures, kChangeFeatures},
    {kFaultFeatures, {kStaleSender, kMissingBye, kSilenceSuppression}},
    {{kLateOffer}, {kEarlyMedia, kMediaBeforeSdp, kB2buaMediaAddress, kTranscoding}},
    {{kTransfer}, kB2buaFeatures},
    {{kCancelRace}, {kMediaBeforeSdp, kDtlsSrtp}},
    {{kT38}, {kSrtp, kDtlsSrtp, kStaleSender}},
    {kChangeFeatures, {kRtcpAttribute}},
    {{kMissingBye}, {kStaleSender, kGatewayHangup}},
    {{kLateRetransmission}, {kGatewayHangup}},
    {{kRtpproxy, kHiddenRelayControl, kDirectMedia, kMissingBye}, {kDeleteWithoutToTag, kDeleteStatistics}},
    {{kLateOffer, kDtlsSrtp}, {kUnannouncedEarlyMedia}},
    {{kRtpproxy, kDirectMedia}, {kUndisclosedRelayPort}},
    {kChangeFeatures, {kUndisclosedRelayPort, kLostAck}},
    {kNoTalkFeatures, {kContinuingSender, kSequenceJump, kLostAck}},
    {{kLateOffer}, {kLostAck}},
    {{kTransfer}, {kDeleteStatistics}},
    {{kDirectMedia, kLateOffer, kT38}, kRewritingFeatures},
    {{kT38}, {kSrtpForwarded}},
    {kRewritingFeatures, {kRtpproxy}},
    // The generator's repacketizer needs an input without missing packets.
    {kFaultFeatures, kRepacketizingFeatures},
    {kRepacketizingFeatures, {kNetworkLoss, kDtmf, kStaleSender, kSequenceJump}},
    {{kDtlsSrtp}, {kRtcpAttribute}, {kRtcpMux}},
    {{kNatRebinding, kFaultPrivateAddress}, {}, {kNat}},
    {{kSpiral, kB2buaMediaAddress}, {}, {kSecondProxy}},
};

}  // namespace

std::vector<std::string_view> FeatureSet::get_names() const {
  std::vector<std::string_view> names;
  for (size_t index = 0; index < kFeatureCount; ++index) {
    if (contains(static_cast<Feature>(index))) names.push_back(kDefinitions[index].name);
  }
  return names;
}

Feature parse_feature(std::string_view name) {
  for (size_t index = 0; index < kFeatureCount; ++index) {
    if (kDefinitions[index].name == name) return static_cast<Feature>(index);
  }
  throw std::invalid_argument(
      fmt::format("unknown feature \"{}\"; `callcap-traffic features` lists them", name));
}

std::string_view get_feature_name(Feature feature) { return kDefinitions[static_cast<size_t>(feature)].name; }

FeatureMix get_default_mix() {
  FeatureMix mix;
  for (size_t index = 0; index < kFeatureCount; ++index) mix[index] = kDefinitions[index].default_share;
  return mix;
}

FeatureMix get_carrier_mix() {
  FeatureMix mix = get_default_mix();
  for (const auto& [feature, share] : {std::pair(kPcma, 0.35),
                                       {kLawConversion, 0.05},
                                       {kPtime10, 0.015},
                                       {kPtime30, 0.015},
                                       {kSrtpToRtp, 0.07},
                                       {kSrtpForwarded, 0.03},
                                       {kDtlsSrtp, 0.02},
                                       {kSrtp, 0},
                                       {kG729, 0.08},
                                       {kAmr, 0.02}})
    mix[static_cast<size_t>(feature)] = share;
  return mix;
}

FeatureMix get_dialer_mix() {
  FeatureMix mix = get_carrier_mix();
  for (const auto& [feature, share] : {std::pair(kRejected503, 0.28),
                                       {kRejected404, 0.13},
                                       {kCancelled, 0.22},
                                       {kRejected, 0.03},
                                       {kRejected480, 0.03},
                                       {kRejected408, 0.01},
                                       {kEarlyMedia, 1}})
    mix[static_cast<size_t>(feature)] = share;
  return mix;
}

FeatureSet draw_features(const FeatureMix& mix, Random& random) {
  std::array<double, kGroupCount> group_draws{};
  for (size_t index = 0; index < kFeatureCount; ++index) group_draws[kDefinitions[index].group] += mix[index];
  for (double& draw : group_draws) draw = std::max(draw, 1.0) * random.draw_fraction();

  FeatureSet features;
  for (size_t index = 0; index < kFeatureCount; ++index) {
    if (index >= kFirstConditionalDrawIndex && mix[index] == 0) continue;
    const Group group = kDefinitions[index].group;
    double& draw = group_draws[group];
    if (group == kNoGroup) draw = random.draw_fraction();
    if (draw >= 0 && draw < mix[index]) features.insert({static_cast<Feature>(index)});
    draw -= mix[index];
  }
  return features;
}

FeatureSet resolve_conflicts(FeatureSet features, int proxy_count) {
  if (proxy_count < 2) features.erase({kSecondProxy, kSpiral, kB2buaMediaAddress, kTransferViaOtherProxy});
  if (features.contains_any(kAsteriskFeatures)) features.retain(kAsteriskCompatibleFeatures);
  if (features.contains(kSippEcho)) features.retain(kEchoCompatibleFeatures);
  if (!features.contains_any(kAsteriskFeatures)) features.erase({kAsteriskUnlinked});
  if (!features.contains(kFailover)) features.erase({kUndisclosedRelayPort});
  for (const Rule& rule : kRules) {
    if (!features.contains_any(rule.cause)) continue;
    features.erase(rule.excluded);
    features.insert(rule.implied);
  }
  if (!features.contains(kTransfer) || features.contains(kSecondProxy))
    features.erase({kTransferViaOtherProxy});
  return features;
}

}  // namespace callcap::traffic
