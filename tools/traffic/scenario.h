#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "traffic/features.h"
#include "traffic/units.h"

namespace callcap::traffic {

// A call with chosen features, in addition to the random ones.
struct ScriptedCall {
  Microseconds start = 0;
  Microseconds talk_time = 10 * kSecond;
  FeatureSet features;
};

// Everything that determines the traffic. docs/development/testing.md describes the JSON form.
struct Scenario {
  uint64_t seed = 1;
  Microseconds start_unix_time = 1'800'000'000 * kSecond;  // Affects no packet's bytes.

  int site_count = 1;  // The nodes of each role are dealt to the sites in turn.
  double same_site_share =
      1;  // Of the calls. The others have their gateway in another site than their proxy.
  int proxy_count = 2;
  int relay_count = 2;
  int gateway_count = 2;
  bool captures_gateways = true;
  std::set<std::string> uncaptured_nodes;  // Names of relays and gateways that run no sniffer.
  double zipf_exponent = 0.5;              // Of the load over the nodes of each role.
  Microseconds clock_spread = 0;           // The largest difference between two nodes' clocks.
  Microseconds hop_delay = 200;            // One way, between two nodes.

  int concurrent_calls = 20;
  Microseconds duration = 20 * kSecond;   // No random call starts later.
  Microseconds ramp_time = 3 * kSecond;   // The first `concurrent_calls` calls start within this time.
  Microseconds drain_time = 3 * kSecond;  // Random calls hang up within this time after `duration`.
  Microseconds mean_talk_time = 40 * kSecond;
  Microseconds max_talk_time = 3600 * kSecond;
  Microseconds max_ring_time = 4 * kSecond;
  // Divides the RTP packet rate, so that one machine can carry the calls of many.
  int packet_rate_divisor = 1;
  bool has_carrier_audio = false;
  bool has_early_media_tones = false;  // The carrier audio of an unanswered call is ringback or a prompt.
  FeatureMix mix = get_default_mix();
  std::vector<ScriptedCall> scripted_calls;

  int udp_flood_rate = 0;      // Unrelated datagrams per second to each relay.
  int options_flood_rate = 0;  // OPTIONS requests per second to each proxy.

  std::string speech_directory = "/usr/share/asterisk/sounds";
};

Scenario parse_scenario(std::string_view json_text);

}  // namespace callcap::traffic
