#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <vector>

#include "traffic/random.h"

namespace callcap::traffic {

// A property of a call. A call with none is an answered PCMU call through one proxy and an rtpengine relay.
// docs/development/testing.md describes each feature.
enum class Feature : uint8_t {
  kSecondProxy,
  kNat,
  kEarlyMedia,
  kMediaBeforeSdp,
  kGatewayHangup,
  kNetworkLoss,
  kDtmf,
  kPrack,
  kFastPortReuse,
  kSpiral,
  kLateOffer,
  kIpv6,
  kIpFragments,
  kReusedCallId,
  kEqualSsrc,
  kStaleSender,
  kPcma,
  kG729,
  kSrtp,
  kDtlsSrtp,
  kTranscoding,
  kIdenticalRtp,
  kSilenceSuppression,
  kB2buaXCid,
  kB2buaSuffix,
  kB2buaIcid,
  kB2buaSessionId,
  kB2buaMediaAddress,
  kB2buaConstantIcid,
  kRtpproxy,
  kHiddenRelayControl,
  kDirectMedia,
  kChallenge401,
  kChallenge407,
  kRedirect,
  kFailover,
  kParallelFork,
  kRejected,
  kCancelled,
  kCancelRace,
  kMissingBye,
  kLateRetransmission,
  kRtcpMux,
  kRtcpAttribute,
  kReinvite,
  kHold,
  kUpdate,
  kTransfer,
  kT38,
  kVideo,
  kNatRebinding,
  kFaultPrivateAddress,
  kFaultNotForwarded,
  kFaultSilentGateway,
  kFaultNoAudio,
  kFaultLostBetweenNodes,
  kFaultPortUnreachable,
  kFaultWrongLatch,
  kFaultPacketLoss,
  kFaultAudioStops,
  kDeleteWithoutToTag,
  kDeleteStatistics,
  kUnannouncedEarlyMedia,
  kUndisclosedRelayPort,
  kContinuingSender,
  kSequenceJump,
  kLostAck,
  kAmr,
  kLawConversion,
  kPtime10,
  kPtime30,
  kSrtpForwarded,
  kSrtpToRtp,
  kSrtpReencrypted,
  kRejected404,
  kRejected408,
  kRejected480,
  kRejected503,
  kSippEcho,
  kAsteriskNativeBridge,
  kAsteriskCoreBridge,
  kAsteriskTranscoding,
  kAsteriskDirectMedia,
  kAsteriskUnlinked,
  kNoRecordRoute,
  kOutsideParent,
  kTransferViaOtherProxy,
  kCount,
};

inline constexpr size_t kFeatureCount = static_cast<size_t>(Feature::kCount);

// The probability of each feature, indexed by Feature.
using FeatureMix = std::array<double, kFeatureCount>;

class FeatureSet {
 public:
  constexpr FeatureSet() = default;
  constexpr FeatureSet(std::initializer_list<Feature> features) {
    for (Feature feature : features) bits_ |= Bits{1} << static_cast<int>(feature);
  }

  bool contains(Feature feature) const { return contains_any({feature}); }
  bool contains_any(FeatureSet other) const { return (bits_ & other.bits_) != 0; }
  bool is_equal_in(FeatureSet mask, FeatureSet other) const {
    return ((bits_ ^ other.bits_) & mask.bits_) == 0;
  }
  void insert(FeatureSet other) { bits_ |= other.bits_; }
  void erase(FeatureSet other) { bits_ &= ~other.bits_; }
  void retain(FeatureSet other) { bits_ &= other.bits_; }
  std::vector<std::string_view> get_names() const;

 private:
  using Bits = __uint128_t;

  Bits bits_ = 0;
};

inline constexpr FeatureSet kB2buaFeatures = {Feature::kB2buaXCid,         Feature::kB2buaSuffix,
                                              Feature::kB2buaIcid,         Feature::kB2buaSessionId,
                                              Feature::kB2buaMediaAddress, Feature::kB2buaConstantIcid};
inline constexpr FeatureSet kChangeFeatures = {Feature::kReinvite,    Feature::kHold, Feature::kUpdate,
                                               Feature::kTransfer,    Feature::kT38,  Feature::kVideo,
                                               Feature::kNatRebinding};
inline constexpr FeatureSet kFaultFeatures = {
    Feature::kFaultPrivateAddress, Feature::kFaultNotForwarded,     Feature::kFaultSilentGateway,
    Feature::kFaultNoAudio,        Feature::kFaultLostBetweenNodes, Feature::kFaultPortUnreachable,
    Feature::kFaultWrongLatch,     Feature::kFaultPacketLoss,       Feature::kFaultAudioStops};
inline constexpr FeatureSet kUnansweredFeatures = {Feature::kRejected, Feature::kCancelled};
// Each implies kRejected, whose status is otherwise 486.
inline constexpr FeatureSet kRejectionStatusFeatures = {Feature::kRejected404, Feature::kRejected408,
                                                        Feature::kRejected480, Feature::kRejected503};
// The call's relay machine runs Asterisk, as in tests/data/asterisk-modes.
inline constexpr FeatureSet kAsteriskFeatures = {Feature::kAsteriskNativeBridge, Feature::kAsteriskCoreBridge,
                                                 Feature::kAsteriskTranscoding,
                                                 Feature::kAsteriskDirectMedia};
inline constexpr FeatureSet kEncryptionFeatures = {Feature::kSrtp, Feature::kDtlsSrtp};
inline constexpr FeatureSet kRepacketizingFeatures = {Feature::kPtime10, Feature::kPtime30};
// The relay changes the payloads as rtpengine does in tests/data/relay-modes.
inline constexpr FeatureSet kRewritingFeatures = {Feature::kLawConversion, Feature::kPtime10,
                                                  Feature::kPtime30, Feature::kSrtpToRtp,
                                                  Feature::kSrtpReencrypted};

Feature parse_feature(std::string_view name);
std::string_view get_feature_name(Feature feature);

// The mixes that benchmarks use.
FeatureMix get_default_mix();
FeatureMix get_carrier_mix();
FeatureMix get_dialer_mix();

// Draws at most one feature of each group of alternatives. Shares of a group that exceed 1 are scaled down.
FeatureSet draw_features(const FeatureMix& mix, Random& random);

// Removes the features that contradict others or need more than `proxy_count` proxies, and adds implied ones.
FeatureSet resolve_conflicts(FeatureSet features, int proxy_count);

}  // namespace callcap::traffic
