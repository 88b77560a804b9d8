#include "dump/dump_writer.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/time_units.h"
#include "dump/capture_encoder.h"
#include "dump/derived_packets.h"
#include "dump/hop_finder.h"
#include "dump/key_masker.h"
#include "dump/media_payload.h"
#include "dump/packet_view.h"
#include "dump/peer_filter.h"
#include "dump/printable_text.h"
#include "dump/transmission_matcher.h"
#include "protocol/derived_packet.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr size_t kFlushSize = size_t{64} << 10;
constexpr Duration kMinReportedOffsetChange = kMillisecond;

std::string describe_gap(const pb::ManifestGap& gap, const DumpOptions& options) {
  if (options.peer)
    return fmt::format("Gap: from {} to {}", format_time(gap.range().start()),
                       format_time(gap.range().end()));
  return make_printable(fmt::format("Gap: node {} from {} to {}, reason {}{}{}", gap.node(),
                                    format_time(gap.range().start()), format_time(gap.range().end()),
                                    gap.reason(), gap.message().empty() ? "" : ": ", gap.message()));
}

// Returns the slices for which a gap of the call refers to withheld packets that `manifest` lacks.
RangeSet find_unstored_slices(const pb::Manifest& manifest) {
  std::map<LegId, RangeSet> stored_by_stream;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    stored_by_stream[from_proto(fragment.withheld_stream())].add_range(get_slice_range(fragment.slice()));
  }
  RangeSet slices;
  for (const pb::WithheldRange& entry : manifest.withheld_ranges()) {
    if (!entry.is_resolved())
      slices.add_ranges(
          stored_by_stream[from_proto(entry.stream())].get_complement(from_proto(entry.range())));
  }
  return slices;
}

std::string describe_withheld_file(const pb::Manifest& manifest) {
  std::string text = "Withheld packets: this file is not the dump. Its packets may belong to other calls.\n";
  for (const RangeSet slices = find_unstored_slices(manifest); const TimeRange& range : slices.get_ranges()) {
    text += fmt::format(
        "Incomplete: withheld packets between {} and {} were lost, erased or are not yet stored.\n",
        format_time(range.start), format_time(range.end));
  }
  return text;
}

std::string make_section_comment(const pb::Manifest& manifest, const DumpOptions& options) {
  std::string comment = fmt::format("{}Call: {}\n", options.label, make_printable(manifest.id()));
  if (options.is_withheld) comment.insert(0, describe_withheld_file(manifest));
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!options.peer) comment += fmt::format("Leg: {}\n", make_printable(leg.state().call_id()));
  }
  for (const pb::ManifestGap& gap : manifest.gaps()) comment += describe_gap(gap, options) + '\n';
  if (manifest.gaps().empty()) comment += "No gaps.\n";
  if (manifest.complete_until() != 0)
    comment += fmt::format("Complete until: {}\n", format_time(manifest.complete_until()));
  if (options.signaling_only) comment += "Signaling only: media packets are omitted.\n";
  if (options.is_provisional)
    comment += "Provisional: the call is not yet sealed, and later packets are missing.\n";
  if (options.peer)
    comment += fmt::format("Partial: only packets from or to {}.\n", format_ip_prefix(*options.peer));
  if (options.omits_payload)
    comment +=
        "Partial: media payloads are omitted, and credentials, keys and DTMF digits are replaced by X.\n";
  if (options.masks_keys) comment += "Credentials, media keys and DTMF digits are replaced by X.\n";
  if (options.deduplicate) comment += "Deduplicated: one observation per network hop.\n";
  return comment;
}

// Recognizes further observations of a packet at other capture points. A retransmission is not one, because
// it appears at the same capture point again, or later on another interface of that node.
class DuplicateFilter {
 public:
  explicit DuplicateFilter(const pb::Manifest& manifest) : hop_finder_(manifest) {}

  bool is_duplicate(const MergedPacket& packet) {
    std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
    if (!view) return false;
    if (view->rtp_header) {
      const RtpStreamKey key = hop_finder_.find_hop_key(packet, *view);
      view->ip.source = key.source;
      view->ip.destination = key.destination;
    }
    const Timestamp horizon = packet.time - kMaxMatchDistance;
    if (last_cleanup_time_ < horizon) {
      absl::erase_if(originals_, [&](const auto& entry) { return entry.second.time < horizon; });
      absl::erase_if(departures_, [&](const auto& entry) { return entry.second.back().time < horizon; });
      last_cleanup_time_ = packet.time;
    }
    const auto [entry, is_new] = originals_.try_emplace(hash_packet_on_hop(*view));
    Original& original = entry->second;
    const uint64_t capture_point = hash_capture_point(packet);
    const bool is_retransmission =
        original.capture_point == capture_point ||
        (!view->rtp_header && original.node_index == packet.node_index &&
         original.direction == packet.track.direction && packet.time - original.time > kMaxInterfaceDelay);
    const bool is_copy = !is_new && original.time >= horizon && !is_retransmission;
    if (!is_copy) original = {packet.time, capture_point, packet.node_index, packet.track.direction};
    return (!view->rtp_header && match_departure(packet, *view, is_copy)) || is_copy;
  }

 private:
  struct Original {
    Timestamp time = 0;
    uint64_t capture_point = 0;
    size_t node_index = 0;
    Direction direction = Direction::kUnknown;
  };

  // A packet that a node has sent, and no other has received yet.
  struct Departure {
    Timestamp time = 0;
    size_t node_index = 0;
    Endpoint source;
    Endpoint destination;
  };

  // Records a sent packet. Returns true for a received one that another node sent, also through a NAT.
  // `is_copy` means that the packet was observed before with the same addresses.
  bool match_departure(const MergedPacket& packet, PacketView view, bool is_copy) {
    constexpr size_t kMaxDepartureCount = 16;
    const Endpoint source = std::exchange(view.ip.source, {});
    const Endpoint destination = std::exchange(view.ip.destination, {});
    const uint64_t key = hash_packet_on_hop(view);
    if (packet.track.direction == Direction::kEgress && !is_copy) {
      std::vector<Departure>& departures = departures_[key];
      if (departures.size() == kMaxDepartureCount) departures.erase(departures.begin());
      departures.push_back({packet.time, packet.node_index, source, destination});
    }
    const auto entry = departures_.find(key);
    if (packet.track.direction != Direction::kIngress || entry == departures_.end()) return false;
    const auto get_score = [&](const Departure& departure) {
      if (departure.node_index == packet.node_index || departure.time < packet.time - kMaxMatchDistance ||
          (departure.source.port != source.port && departure.destination.port != destination.port))
        return 0;
      return 1 + (departure.source == source) + (departure.destination == destination);
    };
    const auto best = std::ranges::max_element(entry->second, {}, get_score);
    if (get_score(*best) < (is_copy ? 3 : 1)) return false;
    entry->second.erase(best);
    if (entry->second.empty()) departures_.erase(entry);
    return true;
  }

  HopFinder hop_finder_;
  absl::flat_hash_map<uint64_t, std::vector<Departure>> departures_;  // By content. No value is empty.
  absl::flat_hash_map<uint64_t, Original> originals_;
  Timestamp last_cleanup_time_ = 0;
};

}  // namespace

std::string make_dump_revision(std::string_view index_revision) {
  return fmt::format("{:016x}", hash_text(index_revision, kDumpFormatVersion));
}

class DumpWriter::Implementation {
 public:
  Implementation(const pb::Manifest& manifest, DumpOptions options, Sink sink)
      : options_(options),
        reduced_fragments_(options.reduced_fragments ? *options.reduced_fragments
                                                     : ReducedFragments(manifest)),
        sink_(std::move(sink)),
        encoder_(options.format == DumpOptions::Format::kPcap
                     ? make_pcap_encoder(output_)
                     : make_pcapng_encoder(make_section_comment(manifest, options), output_)),
        merger_(
            manifest, options.signaling_only, [this](const MergedPacket& packet) { add_packet(packet); },
            [this](std::span<const SelectedTrack> tracks) {
              if (options_.derives_hep_copies) hep_copies_.add_tracks(tracks);
            }),
        duplicates_(manifest) {
    for (const pb::ManifestGap& gap : manifest.gaps()) unmarked_gaps_.emplace(gap.range().start(), &gap);
  }

  Status add_slice(std::vector<Fragment> fragments) {
    if (options_.masks_keys || options_.omits_payload)
      fragments = key_masker_.exchange_slice(std::move(fragments));
    if (peer_filter_) peer_filter_->add_slice(fragments);
    if (!fragments.empty()) RETURN_IF_ERROR(merger_.add_slice(std::move(fragments)));
    return sink_status_;
  }

  Status finish_dump() {
    RETURN_IF_ERROR(add_slice({}));
    RETURN_IF_ERROR(merger_.finish_merge());
    if (options_.peer && interface_count_ == 0) {
      return absl::InvalidArgumentError(fmt::format("the call has no {}packet from or to {}",
                                                    options_.signaling_only ? "signaling " : "",
                                                    format_ip_prefix(*options_.peer)));
    }
    if (interface_count_ != 0) mark_gaps_until(kMaxTimestamp);
    flush_output();
    return sink_status_;
  }

 private:
  void add_packet(const MergedPacket& packet) {
    filter_packet(packet, options_.deduplicate);
    if (!packet.track.is_signaling || !options_.derives_hep_copies) return;
    for (const DerivedPacket& derived : hep_copies_.derive_packets(packet))
      filter_packet(derived.get_packet(), /*deduplicates=*/false);
  }

  void filter_packet(MergedPacket packet, bool deduplicates) {
    if (peer_filter_ && !peer_filter_->matches_packet(packet)) return;
    if (options_.omits_payload ||
        reduced_fragments_.get_content(packet.fragment) != pb::BlockLocation::COMPLETE)
      packet.omitted_size = get_media_payload_size(packet.fragment, packet.track, packet.record);
    if (packet.node_index >= reported_offsets_.size()) reported_offsets_.resize(packet.node_index + 1);
    if (deduplicates && duplicates_.is_duplicate(packet)) return;
    if (packet.track.is_signaling && is_derived_interface(packet.track.interface)) {
      if (const std::optional<DerivedPacket> renumbered = renumberer_.renumber_packet(packet))
        return write_packet(renumbered->get_packet());
    }
    write_packet(packet);
  }

  void write_packet(const MergedPacket& packet) {
    if (output_.get_view().size() >= kFlushSize) flush_output();
    encoder_->add_packet(packet, get_interface_id(packet));
    if (!unmarked_gaps_.empty()) mark_gaps_until(packet.time);
    if (!options_.peer && packet.offset != reported_offsets_[packet.node_index]) mark_offset_change(packet);
  }

  uint32_t get_interface_id(const MergedPacket& packet) {
    const CaptureInterface& interface = packet.track.interface;
    const bool is_hep_copy = packet.track.is_signaling && interface.name == kHepCopyInterfaceName;
    const size_t index = is_hep_copy ? 2 * packet.node_index + 1 : 2 * size_t{packet.interface_index};
    if (index >= interface_ids_.size()) interface_ids_.resize(index + 1);
    std::optional<uint32_t>& id = interface_ids_[index];
    if (!id) {
      const std::string mark = is_derived_interface(interface) ? '/' + interface.name : "";
      encoder_->add_interface(options_.peer ? fmt::format("capture/{}{}", interface_count_, mark)
                                            : make_printable(packet.fragment.node + '/' + interface.name),
                              interface.link_type);
      id = interface_count_++;
    }
    return *id;
  }

  // A gap is marked on the first packet from its start on, or else on the last packet.
  void mark_gaps_until(Timestamp time) {
    while (!unmarked_gaps_.empty() && unmarked_gaps_.begin()->first <= time) {
      encoder_->add_comment(describe_gap(*unmarked_gaps_.begin()->second, options_));
      unmarked_gaps_.erase(unmarked_gaps_.begin());
    }
  }

  void mark_offset_change(const MergedPacket& packet) {
    Duration& reported_offset = reported_offsets_[packet.node_index];
    if (std::abs(packet.offset - reported_offset) < kMinReportedOffsetChange) return;
    reported_offset = packet.offset;
    encoder_->add_comment(fmt::format("Clock: times of node {} are moved by {:+.3f} ms from here on",
                                      make_printable(packet.fragment.node), to_milliseconds(packet.offset)));
  }

  void flush_output() {
    if (sink_status_.ok() && !output_.get_view().empty()) sink_status_ = sink_(output_.get_view());
    output_.clear();
  }

  DumpOptions options_;
  const ReducedFragments reduced_fragments_;
  Sink sink_;
  Status sink_status_;
  DumpBuffer output_;
  std::unique_ptr<CaptureEncoder> encoder_;
  PacketMerger merger_;
  KeyMasker key_masker_;
  std::optional<PeerFilter> peer_filter_{options_.peer};
  DuplicateFilter duplicates_;
  HepCopyDeriver hep_copies_;
  TcpRenumberer renumberer_;
  std::vector<Duration> reported_offsets_;  // By node index.
  // Alternately by MergedPacket::interface_index, and by node index for the messages from HEP copies.
  std::vector<std::optional<uint32_t>> interface_ids_;
  uint32_t interface_count_ = 0;
  std::multimap<Timestamp, const pb::ManifestGap*> unmarked_gaps_;  // By start.
};

DumpWriter::DumpWriter(const pb::Manifest& manifest, DumpOptions options, Sink sink)
    : implementation_(std::make_unique<Implementation>(manifest, options, std::move(sink))) {}

DumpWriter::~DumpWriter() = default;

Status DumpWriter::add_slice(std::vector<Fragment> fragments) {
  return implementation_->add_slice(std::move(fragments));
}

Status DumpWriter::finish_dump() { return implementation_->finish_dump(); }

}  // namespace callcap
