#pragma once

#include <vector>

#include "findings/stream_records.h"

namespace callcap {

inline constexpr char kCallerToCallee[] = "caller_to_callee";
inline constexpr char kCalleeToCaller[] = "callee_to_caller";
// Between the observations of one packet on its path, including a relay's transcoding.
inline constexpr Duration kMaxPathDelay = 150 * kMillisecond;

// Joins the RTP stream records of all nodes into hops, in the order of Manifest::media_path.
std::vector<pb::MediaHop> build_media_path(const pb::Manifest& manifest);
// The same for T.38, which Manifest::media_path lacks, because the findings analyze only RTP.
std::vector<pb::MediaHop> build_fax_path(const pb::Manifest& manifest);

inline const pb::HopObservation& get_first_observation(const pb::MediaHop& hop) {
  return hop.has_sent() ? hop.sent() : hop.received();
}

inline const pb::HopObservation& get_last_observation(const pb::MediaHop& hop) {
  return hop.has_received() ? hop.received() : hop.sent();
}

inline bool is_conversation_audio(const pb::MediaHop& hop) {
  return hop.media_type().empty() && !hop.is_recording();
}

// Joins the ranges of `times` that are at most `max_duration` apart.
RangeSet fill_pauses(RangeSet times, Duration max_duration);
RangeSet get_active_times(const pb::HopObservation& observation);
// The times at which either end of `hop` saw the stream running.
RangeSet get_active_times(const pb::MediaHop& hop);

// True if the node that sends `output` can have made it from `input`, also by transcoding. A node that is
// both ends of a call receives a stream only after it has sent it.
bool is_input_of(const pb::MediaHop& input, const pb::MediaHop& output);

// The main codec is first.
inline std::vector<std::string> list_codecs(const pb::MediaHop& hop) {
  std::vector<std::string> codecs = {hop.codec()};
  codecs.insert(codecs.end(), hop.other_codecs().begin(), hop.other_codecs().end());
  return codecs;
}

// Returns the codecs of `hop` that cannot be exported as WAV, such as "GSM" or "encrypted PCMU".
std::vector<std::string> list_unplayable_codecs(const pb::MediaHop& hop);
// Returns the main one of the other codecs, or an empty string.
std::string get_playable_codec(const pb::MediaHop& hop);
// True if some of the hop's audio can be exported as WAV.
bool is_playable(const pb::MediaHop& hop);

double get_loss_ratio(const pb::HopObservation& observation);

}  // namespace callcap
