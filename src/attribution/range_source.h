#pragma once

#include "attribution/binding_match.h"

// Finds the source of a range: another range whose owner says something about this one's.
namespace callcap {

struct RangeSource {
  SourceKind kind = SourceKind::kNone;
  Evidence evidence = Evidence::kNone;  // Names the relation in the manifest.
  Ownership ownership;
  // The range's own packets can show that its sender has moved to another call.
  bool allows_takeover = false;
  // The SSRC, and for RTP the sequence numbers, leave no doubt that the source has the same sender.
  bool identifies_sender = false;
  // The source went to another address than the range.
  bool has_other_destination = false;

  // Adds one of several ranges, any of which can be the source.
  void add_ownership(SourceKind source_kind, Evidence relation, const Ownership& other);
  void add_range(SourceKind source_kind, Evidence relation, const StreamRange& range);
  bool exists() const { return kind != SourceKind::kNone; }
};

// The received range that the range copies, or the range that its ICMP errors quote.
RangeSource find_origin_source(const RangeContext& context, const BindingMatches& matches);
// The earlier range of the same sender, or the RTP that the range accompanies.
RangeSource find_sender_source(const RangeContext& context, const BindingMatches& matches);
// The range's own forwarded copy, if it matches both addresses of a call.
RangeSource find_copy_source(const RangeContext& context);

// The range as the sending node saw it.
struct UpstreamSource {
  RangeSource source;
  bool is_awaited = false;
};
// The result is that of `find_local_source` if the sending node can add nothing to it.
UpstreamSource find_upstream_source(const RangeContext& context, const BindingMatches& matches,
                                    absl::FunctionRef<RangeSource()> find_local_source);

// The verdict of the node that received the stream until its floating address moved.
UpstreamSource find_handover_source(const RangeContext& context);

bool is_holder(const BindingMatches& matches, const CallReference& call);
bool is_holder(const BindingMatches& matches, const Ownership& ownership);
// True if relay control has announced a port of the range, or the one at which `input` arrives.
bool has_relay_control(const RangeContext& context, const BindingMatches& matches,
                       const StreamHistory& input);
bool has_current_pair(const BindingMatches& matches);

}  // namespace callcap
