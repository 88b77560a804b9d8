#include "sniffer/logged_engine.h"

#include "attribution/call_reference.h"
#include "base/range_algebra.h"
#include "records/conversions.h"
#include "records/timeouts.h"
#include "records/unanswered_queries.h"

namespace callcap {
namespace {

void remove_losses_before(Timestamp time, pb::LogCheckpoint& state) {
  auto& losses = *state.mutable_pending_losses();
  losses.erase(std::remove_if(losses.begin(), losses.end(),
                              [&](const pb::Loss& loss) { return loss.range().end() <= time; }),
               losses.end());
}

// A source reports a continuing loss at every poll, so adjacent ranges are merged.
void add_loss(pb::Loss loss, pb::LogCheckpoint& state) {
  for (pb::Loss& pending : *state.mutable_pending_losses()) {
    if (pending.range().start() <= loss.range().start() && loss.range().start() <= pending.range().end() &&
        pending.reason() == loss.reason() && pending.affects_signaling() == loss.affects_signaling() &&
        loss.address_owner().empty()) {
      pending.mutable_range()->set_end(std::max(pending.range().end(), loss.range().end()));
      return;
    }
  }
  *state.add_pending_losses() = std::move(loss);
}

}  // namespace

void remove_unanswered_queries(pb::Coverage& coverage) {
  auto& losses = *coverage.mutable_losses();
  const auto is_query = [](const pb::Loss& loss) { return loss.reason() == kUnansweredQueryReason; };
  losses.erase(std::remove_if(losses.begin(), losses.end(), is_query), losses.end());
}

LoggedEngine::LoggedEngine(const EngineOptions& options, const std::shared_ptr<const Topology>& topology,
                           pb::BatchMetadata metadata)
    : engine_(std::make_unique<Engine>(options, topology)),
      metadata_(std::move(metadata)),
      covered_until_(metadata_.end_time()) {
  state_.set_node(options.node);
  state_.set_node_hash(hash_text(options.node, options.hash_key));
  state_.set_incarnation(options.incarnation);
  state_.set_state_start(covered_until_);
  engine_->advance_time(get_slice_start(get_slice(covered_until_)));
  engine_->take_log_batch();
}

StatusOr<LoggedEngine> LoggedEngine::restore_checkpoint(const LogBatch& checkpoint) {
  LoggedEngine restored;
  ASSIGN_OR_RETURN(restored.engine_, Engine::restore_checkpoint(as_text(checkpoint.payload.get_view())));
  restored.metadata_ = checkpoint.metadata;
  restored.state_ = std::move(*restored.metadata_.mutable_checkpoint());
  restored.state_.clear_peer_updates();
  restored.metadata_.clear_checkpoint();
  restored.covered_until_ = checkpoint.metadata.end_time();
  return restored;
}

ImmediateOutput LoggedEngine::take_immediate_output() {
  EngineOutput output = engine_->take_output();
  std::ranges::move(output.fragments, std::back_inserter(output_.fragments));
  std::ranges::move(output.records, std::back_inserter(output_.records));
  for (pb::Loss& loss : output.losses) add_loss(std::move(loss), state_);
  state_.set_state_start(std::max(state_.state_start(), output.state_start));
  complete_until_ = std::max(complete_until_, output.complete_until);
  return {std::move(output.peer_updates), std::move(output.filter_updates)};
}

bool LoggedEngine::complete_call(const pb::CompletionRequest& request) {
  std::vector<LegId> legs;
  for (const pb::CompletionRequest::Leg& leg : request.legs()) legs.push_back(from_proto(leg.id()));
  if (legs.empty()) return false;
  const std::pair call{request.legs(0).start(), legs};
  std::erase_if(completion_times_,
                [this](const auto& entry) { return entry.second < covered_until_ - kTailDuration; });
  if (const auto known = completion_times_.find(call);
      known != completion_times_.end() && known->second >= request.until())
    return true;
  if (metadata_.end_time() < request.until()) return false;
  const TimeRange call_range = {request.legs(0).start() - kTimeTolerance, request.until() - kCleanEndSilence};
  std::optional<CallTail> tail = engine_->copy_call_tail(legs, call_range);
  if (!tail) return false;
  completion_times_[call] = tail->end;
  // No packet of the call waits for a verdict, so its receipts need no delay.
  for (const auto& [time, receipt] : pending_receipts_) {
    if (std::ranges::count(legs, from_proto(receipt.leg())) != 0) tail->records.push_back(receipt);
  }
  pb::Coverage coverage = make_coverage({covered_until_, tail->end});
  // A query is about a call that this node does not know.
  remove_unanswered_queries(coverage);
  for (const pb::CompletionRequest::Leg& leg : request.legs()) {
    pb::CompletionRecord& completion =
        *output_.receipts.emplace_back(make_record(from_proto(leg.id()), state_.node(), leg.start()))
             .mutable_completion();
    *completion.mutable_coverage() = coverage;
    for (const pb::Record& record : tail->records) {
      if (from_proto(record.leg()) == from_proto(leg.id())) *completion.add_records() = record;
    }
  }
  return true;
}

BatchOutput LoggedEngine::finish_batch(pb::BatchMetadata metadata) {
  metadata_ = std::move(metadata);
  output_.coverage = take_coverage();
  for (pb::Record& record : output_.records) record.set_timeline(metadata_.timeline());
  for (EmittedFragment& fragment : output_.fragments) fragment.record.set_timeline(metadata_.timeline());
  delay_receipts();
  output_.progress = get_progress();
  return std::exchange(output_, {});
}

StatusOr<std::pair<ImmediateOutput, BatchOutput>> LoggedEngine::replay_batch(const LogBatch& batch) {
  RETURN_IF_ERROR(engine_->replay_log_batch(batch.payload));
  ImmediateOutput immediate = take_immediate_output();
  return std::pair(std::move(immediate), finish_batch(batch.metadata));
}

BatchOutput LoggedEngine::finish_input(Timestamp checkpoint_time) {
  engine_->finish_input();
  take_immediate_output();
  // A copy of the log that continues further emits the slices since the checkpoint again and may resolve
  // their streams. It need not hold earlier packets, so their gaps are final. It may have one more
  // checkpoint.
  checkpoint_time = std::max(checkpoint_time, metadata_.pending_checkpoint_time());
  if (metadata_.end_time() % kSliceDuration == 0) checkpoint_time = metadata_.end_time();
  for (pb::Record& record : output_.records) {
    if (record.has_gap() && record.gap().range().start() >= checkpoint_time) {
      record.mutable_gap()->set_log_end(metadata_.end_time());
    }
    // This copy sends no attribution, so a stream that it reports gets no receipt.
    if (record.expectation().range().end() != 0)
      record.mutable_expectation()->set_log_end(metadata_.end_time());
  }
  complete_until_ = metadata_.end_time();
  return finish_batch(metadata_);
}

pb::Coverage LoggedEngine::make_coverage(TimeRange range) const {
  pb::Coverage coverage;
  coverage.set_node(state_.node());
  *coverage.mutable_range() = to_proto(range);
  coverage.set_clock_offset(metadata_.wall_offset());
  coverage.set_clock_error(metadata_.clock_error());
  coverage.set_timeline(metadata_.timeline());
  coverage.set_state_start(state_.state_start());
  for (const pb::Loss& pending : state_.pending_losses()) {
    const TimeRange overlap = intersect_ranges(range, from_proto(pending.range()));
    if (overlap.is_empty()) continue;
    // Like one with SIP, such a node can have packets of a call whose records do not name it.
    if (pending.reason() == kAnsweredQueryReason || pending.reason() == kUnansweredQueryReason)
      coverage.set_traffic(pb::Coverage::SIP);
    if (pending.reason() == kAnsweredQueryReason) continue;
    pb::Loss& loss = *coverage.add_losses() = pending;
    *loss.mutable_range() = to_proto(overlap);
  }
  return coverage;
}

std::optional<pb::Coverage> LoggedEngine::take_coverage() {
  const TimeRange range{covered_until_, std::min(complete_until_, metadata_.end_time())};
  if (range.is_empty()) return std::nullopt;
  pb::Coverage coverage = make_coverage(range);
  remove_losses_before(range.end, state_);
  covered_until_ = range.end;
  return coverage;
}

// A receipt makes earlier coverage count for its binding, but the engine releases the packets that waited for
// the binding up to kAttributionDelay later. So it is held until the coverage includes its arrival.
void LoggedEngine::delay_receipts() {
  for (pb::Record& record : std::exchange(output_.records, {})) {
    if (record.has_receipt()) {
      pending_receipts_.emplace_back(metadata_.end_time(), std::move(record));
    } else {
      output_.records.push_back(std::move(record));
    }
  }
  while (!pending_receipts_.empty() && pending_receipts_.front().first <= covered_until_) {
    output_.receipts.push_back(std::move(pending_receipts_.front().second));
    pending_receipts_.pop_front();
  }
}

EngineSnapshot LoggedEngine::take_snapshot() const {
  EngineSnapshot checkpoint{metadata_, engine_->take_snapshot()};
  checkpoint.metadata.clear_published();
  checkpoint.metadata.clear_peer_cursors();
  *checkpoint.metadata.mutable_checkpoint() = state_;
  remove_losses_before(metadata_.end_time(), *checkpoint.metadata.mutable_checkpoint());
  return checkpoint;
}

}  // namespace callcap
