#include "findings/fax.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "protocol/t38.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using enum FaxSignal;

// The procedure of ITU-T T.30. A signal may repeat, because each node sees it and a terminal retries it.
class FaxSession {
 public:
  void add_signal(FaxSignal signal) {
    seen_signals_.insert(signal);
    switch (signal) {
      case kImageData:
        has_unanswered_page_ = true;
        break;
      case kDcs:
      case kCfr:
      case kFtt:
        has_unanswered_page_ = false;
        is_training_refused_ = signal == kDcs ? is_training_refused_ : signal == kFtt;
        break;
      case kEom:
      case kMps:
      case kEop:
      case kPartialPage:
        command_ = signal;
        break;
      case kMcf:
      case kRtp:
      case kPip:
      case kRtn:
      case kPin:
      case kErr:
        add_page_response(signal == kMcf || signal == kRtp || signal == kPip);
        break;
      default:
        break;
    }
  }

  size_t get_page_count() const { return page_count_; }
  size_t get_rejected_count() const { return rejected_count_; }
  bool is_completed() const { return is_completed_; }

  // True if the signals of one terminal answer others that were not captured.
  bool lacks_signals() const {
    return seen_signals_.empty() || seen_signals_ == std::set{kImageData} ||
           (has_seen(kDcs) && !has_seen(kDis)) || ((has_seen(kCfr) || has_seen(kFtt)) && !has_seen(kDcs)) ||
           (command_ && !has_seen(kCfr));
  }

  std::string describe_failure() const {
    if (!has_seen(kDis)) return "no fax terminal answered with its capabilities (DIS)";
    if (!has_seen(kDcs)) return "the sender did not answer the receiver's capabilities (DIS)";
    if (is_training_refused_) return "the receiver refused the modem training (FTT)";
    if (!has_seen(kCfr)) return "the receiver did not confirm the modem training (no CFR)";
    if (is_last_page_rejected_) return "the receiver rejected a page (RTN)";
    if (command_ && has_unanswered_page_) return "the receiver did not confirm a page (no MCF)";
    return has_seen(kDcn) ? "a terminal disconnected (DCN) before the last page"
                          : "it stopped before the last page";
  }

 private:
  bool has_seen(FaxSignal signal) const { return seen_signals_.contains(signal); }

  void add_page_response(bool is_accepted) {
    const std::optional<FaxSignal> command = std::exchange(command_, std::nullopt);
    if (!command || *command == kPartialPage || !std::exchange(has_unanswered_page_, false)) return;
    ++(is_accepted ? page_count_ : rejected_count_);
    is_last_page_rejected_ = !is_accepted;
    is_completed_ = is_accepted && *command == kEop;
  }

  std::set<FaxSignal> seen_signals_;
  std::optional<FaxSignal> command_;  // The one that awaits its response.
  size_t page_count_ = 0;
  size_t rejected_count_ = 0;
  bool has_unanswered_page_ = false;
  bool is_training_refused_ = false;
  bool is_last_page_rejected_ = false;
  bool is_completed_ = false;
};

std::string describe_pages(const FaxSession& session) {
  const size_t count = session.get_page_count();
  std::string text = fmt::format("the receiver confirmed {} page{}", count, count == 1 ? "" : "s");
  if (session.get_rejected_count() > 0) text += fmt::format(" and rejected {}", session.get_rejected_count());
  return text;
}

}  // namespace

std::optional<FaxOutcome> find_fax_outcome(const pb::Manifest& manifest) {
  std::multimap<Timestamp, FaxSignal> signals;
  RangeSet times;
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (!is_fax_stream(stream)) continue;
    times.add_range(from_proto(stream.range()));
    const pb::FaxSummary& fax = stream.fax();
    for (int index = 0; index < std::min<int>(fax.offset_milliseconds_size(), fax.signals().size());
         ++index) {
      signals.emplace(stream.range().start() + fax.offset_milliseconds(index) * kMillisecond,
                      static_cast<FaxSignal>(fax.signals()[index]));
    }
  }
  if (times.is_empty()) return std::nullopt;
  FaxSession session;
  for (const auto& [time, signal] : signals) session.add_signal(signal);

  FaxOutcome outcome{.page_count = session.get_page_count(), .range = get_enclosing_range(times)};
  const bool has_gap = std::ranges::any_of(manifest.gaps(), [&](const pb::ManifestGap& gap) {
    return gap.range().end() > outcome.range.start && !gap.reason().ends_with("_expired");
  });
  if (session.is_completed()) {
    outcome.kind = FaxOutcome::Kind::kCompleted;
    outcome.message = describe_pages(session);
  } else if (session.lacks_signals()) {
    outcome.message = "the T.30 signals of one or both terminals are not known";
  } else if (has_gap || manifest.end() == 0) {
    outcome.message = describe_pages(session) + ", and the rest may be in a gap";
  } else {
    outcome.kind = FaxOutcome::Kind::kFailed;
    outcome.message = session.describe_failure();
    if (session.get_page_count() > 0) outcome.message += "; " + describe_pages(session);
  }
  return outcome;
}

}  // namespace callcap
