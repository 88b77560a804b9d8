#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/ip_prefix.h"
#include "fragment/fragment.h"
#include "manifest/media_expiry.h"
#include "proto/manifest.pb.h"

namespace callcap {

// Increment it in a release that writes other bytes for one manifest and set of options.
inline constexpr uint64_t kDumpFormatVersion = 1;
// Returns the revision that the API gives for that of the index.
std::string make_dump_revision(std::string_view index_revision);

struct DumpOptions {
  enum class Format { kPcapng, kPcap };

  Format format = Format::kPcapng;
  bool deduplicate = false;
  bool signaling_only = false;
  bool masks_keys = false;
  bool omits_payload = false;      // Also masks credentials, keys and DTMF digits in signaling.
  std::optional<IpPrefix> peer;    // Keeps only its packets, and names no node or leg.
  bool derives_hep_copies = true;  // Adds a packet for each message that is only inside HEP.
  bool is_provisional = false;
  bool is_withheld = false;  // The manifest's fragments are withheld packets, and the file states that.
  std::string label;         // Whole lines, which begin the section comment.
  // For a manifest with the fragments of several calls, each of which has its own limits.
  std::optional<ReducedFragments> reduced_fragments;
};

// Merges a call's fragments into one capture file in causal order, with memory bounded by a few slices. The
// bytes depend only on the options and the manifest's revision.
class DumpWriter {
 public:
  using Sink = std::function<Status(ByteView)>;

  // `manifest` must outlive the writer.
  DumpWriter(const pb::Manifest& manifest, DumpOptions options, Sink sink);
  ~DumpWriter();

  // Takes all fragments of one slice. Slices come in increasing order. Tracks that the manifest does not list
  // are ignored, and overlapping fragments are merged as FragmentRecord specifies.
  Status add_slice(std::vector<Fragment> fragments);
  // Returns InvalidArgument, with nothing written, if the peer of the options has no packet.
  Status finish_dump();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace callcap
