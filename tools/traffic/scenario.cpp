#include "traffic/scenario.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace callcap::traffic {
namespace {

using nlohmann::json;

// Reads the optional keys of a JSON object and rejects the keys that were not read.
class ObjectReader {
 public:
  explicit ObjectReader(const json& object) : unread_(object.get<json::object_t>()) {}

  template <typename Value>
  void read_value(const char* key, Value& value) {
    if (auto entry = unread_.extract(key)) entry.mapped().get_to(value);
  }

  template <typename Number>
  void read_number(const char* key, Number& value, double minimum, double maximum) {
    read_value(key, value);
    if (value < minimum || value > maximum) {
      throw std::invalid_argument(
          fmt::format("{} is {}, but must be from {} to {}", key, value, minimum, maximum));
    }
  }

  void read_time(const char* key, Microseconds unit, Microseconds& time) {
    double value = static_cast<double>(time) / unit;
    read_number(key, value, 0, 4e9);
    time = std::llround(value * unit);
  }

  void reject_unread_keys() const {
    if (unread_.empty()) return;
    throw std::invalid_argument(fmt::format("unknown scenario key \"{}\"", unread_.begin()->first));
  }

 private:
  json::object_t unread_;
};

ScriptedCall parse_scripted_call(const json& object) {
  ScriptedCall call;
  ObjectReader reader(object);
  reader.read_time("start_seconds", kSecond, call.start);
  reader.read_time("talk_seconds", kSecond, call.talk_time);
  std::vector<std::string> names;
  reader.read_value("features", names);
  for (const std::string& name : names) call.features.insert({parse_feature(name)});
  reader.reject_unread_keys();
  return call;
}

void parse_mix(const json& object, FeatureMix& mix) {
  ObjectReader reader(object);
  for (const auto& entry : object.items()) {
    reader.read_number(entry.key().c_str(), mix[static_cast<size_t>(parse_feature(entry.key()))], 0, 1);
  }
}

void apply_base_mix(const std::string& name, Scenario& scenario) {
  if (name == "first") return;
  if (name != "carrier" && name != "dialer")
    throw std::invalid_argument(
        fmt::format(R"(base_mix is "{}", but must be "first", "carrier" or "dialer")", name));
  scenario.has_carrier_audio = true;
  scenario.mix = get_carrier_mix();
  if (name == "carrier") return;
  scenario.mix = get_dialer_mix();
  scenario.has_early_media_tones = true;
  scenario.mean_talk_time = 15 * kSecond;
  scenario.max_ring_time = 13 * kSecond;
}

}  // namespace

Scenario parse_scenario(std::string_view json_text) {
  Scenario scenario;
  ObjectReader reader(json::parse(json_text));
  std::string base_mix = "first";
  reader.read_value("base_mix", base_mix);
  apply_base_mix(base_mix, scenario);
  reader.read_value("seed", scenario.seed);
  reader.read_time("start_unix_seconds", kSecond, scenario.start_unix_time);
  reader.read_number("proxies", scenario.proxy_count, 1, 1000);
  reader.read_number("relays", scenario.relay_count, 1, 1000);
  reader.read_number("gateways", scenario.gateway_count, 1, 1000);
  reader.read_value("capture_gateways", scenario.captures_gateways);
  reader.read_value("uncaptured_nodes", scenario.uncaptured_nodes);
  reader.read_number("zipf_exponent", scenario.zipf_exponent, 0, 10);
  reader.read_time("clock_spread_ms", kMillisecond, scenario.clock_spread);
  reader.read_time("hop_delay_ms", kMillisecond, scenario.hop_delay);
  reader.read_number("sites", scenario.site_count, 1,
                     std::min({scenario.proxy_count, scenario.relay_count, scenario.gateway_count}));
  reader.read_number("same_site_share", scenario.same_site_share, 0, 1);
  reader.read_number("concurrent_calls", scenario.concurrent_calls, 0, 1e6);
  reader.read_time("duration_seconds", kSecond, scenario.duration);
  reader.read_time("ramp_seconds", kSecond, scenario.ramp_time);
  reader.read_time("drain_seconds", kSecond, scenario.drain_time);
  reader.read_time("mean_talk_seconds", kSecond, scenario.mean_talk_time);
  reader.read_time("max_talk_seconds", kSecond, scenario.max_talk_time);
  reader.read_number("packet_rate_divisor", scenario.packet_rate_divisor, 1, 100);
  reader.read_number("udp_flood_rate", scenario.udp_flood_rate, 0, 1e7);
  reader.read_number("options_flood_rate", scenario.options_flood_rate, 0, 1e6);
  reader.read_value("speech_directory", scenario.speech_directory);

  json mix = json::object();
  reader.read_value("mix", mix);
  parse_mix(mix, scenario.mix);
  std::vector<json> scripted_calls;
  reader.read_value("scripted_calls", scripted_calls);
  for (const json& call : scripted_calls) scenario.scripted_calls.push_back(parse_scripted_call(call));
  reader.reject_unread_keys();
  return scenario;
}

}  // namespace callcap::traffic
