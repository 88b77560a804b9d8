#pragma once

#include "manifest/call_end.h"

// The transfers of which no single node has seen both dialogs. See journal/transfers.md.
namespace callcap {

// Returns a PARENT or CHILD link for each Replaces header in `records` that names a dialog in progress,
// unless a sniffer has linked its leg.
std::vector<pb::Record> make_replacement_links(std::span<const pb::Record* const> records);

// Returns the times of the REFER requests for a dialog of `call` after which no node has published an INVITE.
std::vector<Timestamp> list_unmatched_refer_times(const Call& call);

struct HiddenTransfer {
  std::string node;
  Timestamp refer_time = 0;
};

// Returns the sniffers that missed signaling between such a REFER and `end_time`, and so may have the leg
// that continues the call. If the call has such a REFER, `coverage` must have the entries of all sniffers.
std::vector<HiddenTransfer> find_hidden_transfers(const Call& call, const CoverageTable& coverage,
                                                  Timestamp end_time);

// The end of a call with a hidden transfer is unknown.
void open_end_after_hidden_transfer(const Call& call, const CoverageTable& coverage, CallEnd& end);

}  // namespace callcap
