#include "slicing/fragment_builder.h"

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

pb::Record make_fragment_record(const FragmentOptions& options, int64_t slice,
                                const FragmentBuilder& builder) {
  pb::Record record = make_record(builder.call.leg, options.node, 0);
  pb::FragmentRecord& fact = *record.mutable_fragment();
  fact.set_incarnation(options.incarnation);
  fact.set_slice(slice);
  fact.set_first_packet_offset(UINT32_MAX);
  for (size_t index = 0; index < builder.tracks.size(); ++index) {
    const Track& track = builder.tracks[index];
    const ByteView records = builder.layout.records[index];
    const uint32_t first_offset = load_unaligned<PacketRecord>(records.data()).time_offset;
    const uint32_t last_offset =
        load_unaligned<PacketRecord>(records.last(sizeof(PacketRecord)).data()).time_offset;
    fact.add_track_keys(track.key);
    fact.add_track_packet_counts(records.size() / sizeof(PacketRecord));
    fact.set_first_packet_offset(std::min(fact.first_packet_offset(), first_offset));
    fact.set_last_packet_offset(std::max(fact.last_packet_offset(), last_offset));
    if (!is_message_track(track)) fact.set_last_media_offset(std::max(fact.last_media_offset(), last_offset));
  }
  // Media can precede the first captured message of its call, when the previous one still has the LegId.
  record.set_time(
      std::max(get_slice_start(slice) + fact.first_packet_offset(), builder.call.get_fragment_start()));
  fact.set_call_age_milliseconds(std::max<Duration>(0, record.time() - builder.call.time) / kMillisecond);
  for (const uint64_t key : builder.resolved_gap_keys) fact.add_resolved_gap_keys(key);
  for (const pb::FragmentRecord::PacketRun& run : builder.partial_runs) {
    if (std::ranges::count(fact.partial_track_keys(), run.track_key()) == 0)
      fact.add_partial_track_keys(run.track_key());
    *fact.add_partial_runs() = run;
  }
  if (builder.is_withheld) {
    pb::FragmentRecord withheld = std::move(fact);
    *record.mutable_withheld() = std::move(withheld);
    record.set_time(get_slice_start(slice));
  }
  return record;
}

}  // namespace

void PayloadBuffer::defer_copies() {
  constexpr size_t kTypicalPayloadSize = 150;
  references_.reserve(expected_size_ / kTypicalPayloadSize + 1);
}

ByteChain PayloadBuffer::take_payloads() {
  if (!defers_copies()) {
    finish_piece();
    return std::exchange(finished_pieces_, {});
  }
  constexpr size_t kPrefetchDistance = 16;
  const PooledBuffer buffer = allocate_unpooled_buffer(size_);
  uint8_t* position = buffer.view.data();
  for (size_t index = 0; index < references_.size(); ++index) {
    prefetch_packet(references_[std::min(index + kPrefetchDistance, references_.size() - 1)].data(), 0);
    position = std::copy_n(references_[index].data(), references_[index].size(), position);
  }
  return buffer.share_range(0, size_);
}

void PayloadBuffer::start_piece(size_t minimum_size) {
  constexpr size_t kMaxPooledPieceSize = 16 << 10;
  finish_piece();
  const size_t size = expected_size_ > size_ ? expected_size_ - size_ : size_ / 2;
  piece_ = arena_ ? arena_->allocate_buffer(std::max(minimum_size, std::min(size, kMaxPooledPieceSize)))
                  : allocate_unpooled_buffer(std::max(minimum_size, size));
  cursor_ = piece_.view.data();
  limit_ = cursor_ + piece_.view.size();
}

void PayloadBuffer::finish_piece() {
  finished_pieces_.append_piece({std::move(piece_.owner), {piece_.view.data(), cursor_}});
  piece_ = {};
  cursor_ = limit_ = nullptr;
}

FragmentBuilder& FragmentSet::get_builder(const CallReference& call) {
  auto& builders = builders_by_leg_[call.leg];
  for (FragmentBuilder* builder : builders) {
    const Timestamp time = std::min(builder->call.time, call.time);
    const Timestamp call_start = std::max(builder->call.get_fragment_start(), call.get_fragment_start());
    if (time < call_start) continue;
    builder->call.time = time;
    builder->call.call_start = call_start;
    return *builder;
  }
  FragmentBuilder& builder = *builders.emplace_back(&builders_.emplace_back());
  builder.call = call;
  return builder;
}

void FragmentSet::set_pool(BufferPool& pool) {
  constexpr size_t kMinPooledBuilderCount = 16;
  if (builders_.size() < kMinPooledBuilderCount) return;
  BufferArena& arena = arena_.emplace(pool);
  for (FragmentBuilder& builder : builders_) builder.payloads.set_arena(arena);
}

void FragmentSet::defer_copies() {
  for (FragmentBuilder& builder : builders_) builder.payloads.defer_copies();
}

void FragmentSet::lay_out_fragments(const FragmentOptions& options, int64_t slice) {
  Fragment fragment = {.node = options.node, .incarnation = options.incarnation, .slice = slice};
  for (FragmentBuilder& builder : builders_) {
    if (!builder.layout.tracks.empty()) continue;
    fragment.leg = builder.call.leg;
    fragment.tracks.swap(builder.tracks);
    builder.layout = lay_out_fragment(fragment, builder.reserved_counts);
    fragment.tracks.swap(builder.tracks);
  }
}

void FragmentSet::emit_fragments(const FragmentOptions& options, int64_t slice,
                                 std::vector<EmittedFragment>& output) {
  lay_out_fragments(options, slice);
  for (FragmentBuilder& builder : builders_) {
    if (builder.tracks.empty()) continue;
    EmittedFragment& emitted =
        output.emplace_back(SerializedFragment{builder.layout.tracks, builder.payloads.take_payloads()},
                            builder.call.root.call_id_hash, make_fragment_record(options, slice, builder));
    if (!options.store_fragment) emitted.origin.rtp_routes = list_rtp_routes(builder.tracks);
    emitted.origin.srtp_keys.assign(builder.srtp_keys.rbegin(), builder.srtp_keys.rend());
    builder = {};
    if (options.store_fragment)
      emitted.storage_key = options.store_fragment(std::exchange(emitted.content, {}));
  }
}

}  // namespace callcap
