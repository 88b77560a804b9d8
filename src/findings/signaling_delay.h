#pragma once

#include "proto/manifest.pb.h"

namespace callcap {

// The legs of a manifest have the capture times of their HEP copies, which can be later than their media. For
// the lifetime of this object, they have the send times instead, if those fit the media better. They do not
// if the apparent delay is a slow clock of the HEP sender.
class SignalingDelayCorrection {
 public:
  explicit SignalingDelayCorrection(pb::Manifest& manifest);
  SignalingDelayCorrection(const SignalingDelayCorrection&) = delete;
  SignalingDelayCorrection& operator=(const SignalingDelayCorrection&) = delete;
  ~SignalingDelayCorrection() { restore_legs(); }

 private:
  void restore_legs();

  pb::Manifest& manifest_;
  google::protobuf::RepeatedPtrField<pb::ManifestLeg> captured_legs_;  // Empty without a correction.
};

}  // namespace callcap
