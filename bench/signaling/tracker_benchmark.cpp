// Measures the engine of one proxy with 1,500 new calls per second, each of 40 s, with SIP on two hops and
// ng.

#include <fmt/core.h>
#include <sys/resource.h>

#include <ctime>

#include "../benchmark_size.h"
#include "correlate/engine.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test_packets {
namespace {

constexpr Timestamp kStartTime = 20'000 * kDay;
constexpr Duration kTickDuration = 100 * kMillisecond;
const int kCallsPerTick = reduce_size(150);
constexpr int kRingingTickCount = 30;
constexpr int kCallTickCount = 400;
constexpr int kWarmupTickCount = 900;
constexpr int kMeasuredTickCount = 300;

const Flow kSipHops[] = {make_flow("198.18.64.1:5060", "198.18.1.1:5060"),
                         make_flow("198.18.1.1:5060", "198.18.1.2:5060")};
const Flow kControlHop = make_flow("198.18.1.1:40000", "198.18.1.9:2223");

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

struct CallWriter {
  std::vector<std::string>& frames;
  int index;
  std::string call_id = fmt::format("{:016x}-{:08}@customer.example", hash_integer(index), index);

  // Parties 0 to 3 are the caller, the relay's two sides and the gateway.
  std::string format_sdp(int party) const {
    return fmt::format(
        "v=0\r\no=- {0} 1 IN IP4 {1}\r\ns=-\r\nc=IN IP4 {1}\r\nt=0 0\r\nm=audio {2} RTP/AVP 0 8 "
        "101\r\na=rtpmap:0 PCMU/8000\r\n"
        "a=rtpmap:8 PCMA/8000\r\na=rtpmap:101 telephone-event/8000\r\na=fmtp:101 "
        "0-15\r\na=ptime:20\r\na=sendrecv\r\n",
        index,
        party == 0   ? "198.18.64.1"
        : party == 3 ? "198.18.1.2"
                     : fmt::format("198.18.2.{}", index % 30),
        10000 + index / 30 % 5000 * 8 + party * 2);
  }

  void write_sip(int hop, std::string_view method, int status, const std::string& sdp = "") const {
    std::string vias;
    for (int via = hop; via >= 0; --via)
      vias += fmt::format("Via: SIP/2.0/UDP 198.18.0.{0}:5060;branch=z9hG4bK{1:016}{2}{0};rport\r\n", via,
                          index, method);
    const std::string message = fmt::format(
        "{}\r\n{}Record-Route: <sip:198.18.1.1;lr>\r\nMax-Forwards: 70\r\nFrom: \"Caller\" "
        "<sip:+1555{:07}@customer.example>;tag=f{:011}\r\n"
        "To: <sip:+442012345678@carrier.example>{}\r\nCall-ID: {}\r\nCSeq: {} {}\r\nContact: "
        "<sip:user@198.18.64.1:5060>\r\n"
        "Allow: INVITE, ACK, CANCEL, BYE, UPDATE, PRACK\r\nSupported: timer, replaces\r\nUser-Agent: Example "
        "PBX 1.0\r\n"
        "Content-Type: application/sdp\r\nContent-Length: {}\r\n\r\n{}",
        status == 0 ? fmt::format("{} sip:+442012345678@carrier.example SIP/2.0", method)
                    : fmt::format("SIP/2.0 {} OK", status),
        vias, index, index, method == "INVITE" && status <= 100 ? "" : ";tag=callee", call_id,
        method == "BYE" ? 2 : 1, method, sdp.size(), sdp);
    frames.push_back((status == 0 ? kSipHops[hop] : kSipHops[hop].get_reverse()).build_udp(message, index));
  }

  void write_control(std::string_view command, const std::string& sdp, const std::string& relay_sdp) const {
    const std::string prefix = fmt::format("{}_{} d3:sdp", command, index);
    frames.push_back(kControlHop.build_udp(
        fmt::format("{}{}:{}7:call-id{}:{}8:from-tag12:f{:011}{}7:command{}:{}e", prefix, sdp.size(), sdp,
                    call_id.size(), call_id, index, command == "offer" ? "" : "6:to-tag6:callee",
                    command.size(), command),
        index));
    frames.push_back(kControlHop.get_reverse().build_udp(
        fmt::format("{}{}:{}6:result2:oke", prefix, relay_sdp.size(), relay_sdp), index));
  }

  void write_invite() const {
    write_sip(0, "INVITE", 0, format_sdp(0));
    write_sip(0, "INVITE", 100);
    write_control("offer", format_sdp(0), format_sdp(2));
    write_sip(1, "INVITE", 0, format_sdp(2));
    write_sip(1, "INVITE", 100);
    for (const int hop : {1, 0}) write_sip(hop, "INVITE", 180);
  }

  void write_answer() const {
    write_sip(1, "INVITE", 200, format_sdp(3));
    write_control("answer", format_sdp(3), format_sdp(1));
    write_sip(0, "INVITE", 200, format_sdp(1));
    for (const int hop : {0, 1}) write_sip(hop, "ACK", 0);
  }

  void write_bye() const {
    write_sip(0, "BYE", 0);
    write_control("delete", "", "");
    write_sip(1, "BYE", 0);
    for (const int hop : {1, 0}) write_sip(hop, "BYE", 200);
  }
};

struct Totals {
  double cpu_seconds = 0;
  size_t packet_count = 0;
  size_t record_count = 0;
  size_t record_size = 0;
  size_t item_count = 0;
  size_t item_size = 0;
};

void run_tick(Engine& engine, int tick, Totals& totals) {
  std::vector<std::string> frames;
  for (int index = tick * kCallsPerTick; index < (tick + 1) * kCallsPerTick; ++index) {
    CallWriter{frames, index}.write_invite();
    if (tick >= kRingingTickCount)
      CallWriter{frames, index - kRingingTickCount * kCallsPerTick}.write_answer();
    if (tick >= kCallTickCount) CallWriter{frames, index - kCallTickCount * kCallsPerTick}.write_bye();
  }
  const double start = get_cpu_seconds();
  Timestamp time = kStartTime + tick * kTickDuration;
  std::vector<Observation> observations;
  for (const std::string& frame : frames) observations.push_back({time += 30, as_bytes(frame)});
  engine.add_observations(observations);
  engine.advance_time(kStartTime + (tick + 1) * kTickDuration);
  engine.take_log_batch();
  {
    const EngineOutput output = engine.take_output();
    totals.record_count += output.records.size();
    for (const pb::Record& record : output.records) totals.record_size += record.ByteSizeLong();
    for (const AddressedPeerUpdate& addressed : output.peer_updates) {
      totals.item_count += addressed.update.signaling_size();
      totals.item_size += addressed.update.ByteSizeLong();
    }
  }
  totals.cpu_seconds += get_cpu_seconds() - start;
  totals.packet_count += frames.size();
}

void measure_tracker(double admission_level) {
  auto topology = std::make_shared<Topology>();
  const auto add_node = [&](const std::string& name, const std::string& address) {
    topology->add_address(*parse_ip_address(address), {name, *parse_ip_address(address)});
  };
  add_node("proxy1", "198.18.1.1");
  add_node("gateway1", "198.18.1.2");
  add_node("relay1", "198.18.1.9");
  for (int index = 0; index < 30; ++index) add_node("relay1", fmt::format("198.18.2.{}", index));
  Engine engine({.node = "proxy1", .hash_key = 1, .interfaces = {{"eth0", kLinkTypeRawIp}}}, topology);
  engine.advance_time(kStartTime);
  engine.take_log_batch();
  engine.set_admission(admission_level, UINT64_MAX, "cpu");

  Totals totals;
  for (int tick = 0; tick < kWarmupTickCount + kMeasuredTickCount; ++tick) {
    if (tick == kWarmupTickCount) {
      engine.save_checkpoint();
      totals = {};
    }
    run_tick(engine, tick, totals);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const double start = get_cpu_seconds();
  const size_t checkpoint_size = engine.save_checkpoint().size();
  const double checkpoint_seconds = get_cpu_seconds() - start;

  const int call_count = kMeasuredTickCount * kCallsPerTick;
  fmt::print("admission level {}: {:.1f}% of a core, {} MiB; checkpoint of {} MiB in {:.0f} ms\n",
             admission_level, 100 * totals.cpu_seconds * kSecond / (kMeasuredTickCount * kTickDuration),
             usage.ru_maxrss >> 10, checkpoint_size >> 20, 1000 * checkpoint_seconds);
  fmt::print("  per call: {:.1f} us, {} packets, {} records of {} bytes, {} peer items of {} bytes\n",
             1e6 * totals.cpu_seconds / call_count, totals.packet_count / call_count,
             totals.record_count / call_count, totals.record_size / call_count,
             totals.item_count / call_count, totals.item_size / call_count);
}

}  // namespace
}  // namespace callcap::test_packets

// The optional argument is the admission level.
int main(int argc, char** argv) { callcap::test_packets::measure_tracker(argc > 1 ? std::stod(argv[1]) : 1); }
