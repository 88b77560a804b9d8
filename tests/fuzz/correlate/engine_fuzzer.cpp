#include <fuzzer/FuzzedDataProvider.h>

#include <map>
#include <set>

#include "correlate/engine.h"
#include "unit/correlate/packet_builder.h"

namespace callcap::testing {
namespace {

using FrameSet = std::multiset<std::pair<Timestamp, Bytes>>;

// Draws from few addresses, SSRCs and Call-IDs, so that calls and streams collide.
Bytes draw_frame(FuzzedDataProvider& input) {
  const auto draw_number = [&](uint32_t count) {
    return input.ConsumeIntegralInRange<uint32_t>(0, count - 1);
  };
  const auto draw_endpoint = [&] {
    const uint32_t number = draw_number(12);
    return make_endpoint(fmt::format("198.18.0.{}", 1 + number % 3), 10000 + number / 3);
  };
  const Endpoint source = draw_endpoint();
  const Endpoint destination = draw_endpoint();
  const uint32_t identifier = draw_number(4);
  const uint32_t sequence = draw_number(64);
  Bytes frame;
  if (const uint32_t kind = draw_number(5); kind == 0) {
    const std::string message =
        make_sip_message(fmt::format("call{}", identifier), static_cast<SipStep>(sequence % 5),
                         draw_endpoint(), 1 + sequence / 32);
    frame = make_udp_frame({source.address, 5060}, {destination.address, 5060}, as_bytes(message));
  } else {
    frame = make_udp_frame(
        source, destination,
        kind == 1 ? make_rtcp_packet(identifier, sequence) : make_rtp_packet(identifier, sequence, kind, 24));
  }
  if (draw_number(8) == 1) frame[draw_number(frame.size())] = input.ConsumeIntegral<uint8_t>();
  if (draw_number(16) == 1) frame.resize(draw_number(100));
  return frame;
}

// Of the versions of a track, the longest counts. Each must contain the previous one.
FrameSet take_frames(Engine& engine) {
  std::map<std::tuple<LegId, int64_t, uint32_t>, FrameSet> tracks;
  for (const auto& [content, placement_key, record, storage_key, origin] : engine.take_output().fragments) {
    const Fragment fragment = parse_fragment(content).value();
    for (const Track& track : fragment.tracks) {
      if (!track.comment.empty()) continue;
      FrameSet& frames = tracks[{fragment.leg, fragment.slice, track.key}];
      const FrameSet previous_frames = std::exchange(frames, {});
      for (const PacketRecord& packet : track.packets) {
        Bytes frame(get_frame_size(track, packet));
        write_frame(fragment, track, packet, frame.data());
        frames.emplace(get_slice_start(fragment.slice) + packet.time_offset, std::move(frame));
      }
      CALLCAP_CHECK(std::ranges::includes(frames, previous_frames));
    }
  }
  FrameSet all_frames;
  for (auto& [id, frames] : tracks) all_frames.merge(frames);
  return all_frames;
}

// Checks that every emitted frame is an input frame, at most once, and that a replay emits the same frames.
void check_engine(FuzzedDataProvider& input) {
  const auto topology = std::make_shared<Topology>();
  Engine engine({.node = "relay", .interfaces = {{"eth0"}}}, topology);
  Timestamp time = kDay;
  engine.advance_time(time);
  engine.take_log_batch();
  const auto restored = Engine::restore_checkpoint(as_text(engine.save_checkpoint().get_view()));
  FrameSet input_frames;
  while (input.remaining_bytes() > 0) {
    time += (Duration{1} << input.ConsumeIntegralInRange(0, 23)) - 1;
    const auto direction = static_cast<Direction>(input.ConsumeIntegralInRange(0, 2));
    const Observation observation{time, input_frames.emplace(time, draw_frame(input))->second, 0, 0,
                                  direction};
    engine.add_observations({&observation, 1});
  }
  engine.finish_input();
  const FrameSet output_frames = take_frames(engine);
  CALLCAP_CHECK(std::ranges::includes(input_frames, output_frames));
  for (const SharedBytes& piece : engine.take_log_batch())
    CALLCAP_CHECK((*restored)->replay_log_batch(piece).ok());
  CALLCAP_CHECK(take_frames(**restored) == output_frames);
}

}  // namespace
}  // namespace callcap::testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  callcap::testing::check_engine(input);
  return 0;
}
