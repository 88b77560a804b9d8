#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "sip_input/hep_coverage.h"

namespace callcap {

// The times for which a node has read its traffic, and has reported the selectors in it to this node.
struct ReportedCoverage {
  Timestamp watermark = 0;
  LossHistory lost_updates;
  // These three are as in pb::CaptureLosses.
  LossHistory signaling_losses;
  LossHistory media_losses;
  LossHistory decryption_losses;
  HepCoverageBySender hep_coverage;
  Timestamp digits_decoded_since = 0;  // In RTP. It is known only for this node.

  void serialize(auto& archive) {
    archive(watermark, lost_updates, signaling_losses, media_losses, decryption_losses, hep_coverage,
            digits_decoded_since);
  }
};

using CoverageFinder = absl::FunctionRef<const ReportedCoverage&(const std::string& node)>;

}  // namespace callcap
