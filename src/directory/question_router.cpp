#include "directory/question_router.h"

#include "base/directory_name.h"
#include "base/partition_limit.h"
#include "fragment/fragment.h"
#include "records/stored_question.h"

namespace callcap {
namespace {

// The ages of a question at its second and last lookup. A node normally publishes a leg within the first, and
// its coverage within the second.
constexpr Duration kSecondLookupAge = 2 * kSecond;
constexpr Duration kLastLookupAge = 25 * kSecond;
// Exceeds the difference between two nodes' cluster times.
constexpr Duration kClockMargin = 2 * kSecond;
// These lookups wait for a multiple of this time, so that they share their requests.
constexpr Duration kBatchInterval = 500 * kMillisecond;
constexpr Duration kStoreInterval = 2 * kSecond;
constexpr size_t kMaxBatchSize = size_t{256} << 10;
// Limits the load on the index when all nodes of a site return.
constexpr Duration kPageInterval = 250 * kMillisecond;

// Returns the delay from `now` to the first multiple of `interval` that is not before `time`.
Duration get_aligned_delay(Timestamp now, Timestamp time, Duration interval) {
  return std::max<Duration>(0, (time + interval - 1) / interval * interval - now);
}

}  // namespace

void QuestionRouter::add_questions(uint64_t number, Timestamp time, std::vector<pb::Question> questions) {
  const Duration age = std::max<Duration>(0, context_.clock.get_time() - time);
  Group& group = new_groups_.emplace_back(Group{number, context_.loop.get_monotonic_time() - age});
  group.end_time =
      group.time + (std::ranges::any_of(questions, &pb::Question::is_final) ? kLastLookupAge : 0);
  for (pb::Question& question : questions) group.questions.push_back({std::move(question)});
  group_added_.notify_all();
  if (!std::exchange(is_routing_, true)) context_.loop.spawn_task(route_new_groups());
}

Task<> QuestionRouter::route_new_groups() {
  while (!new_groups_.empty()) {
    const Timestamp now = context_.loop.get_monotonic_time();
    const Duration delay =
        get_aligned_delay(now, new_groups_.front().time + kSecondLookupAge, kBatchInterval);
    if (delay > 0 && new_groups_.back().has_first_lookup) {
      co_await group_added_.wait_for_notification(delay);
      continue;
    }
    const auto is_young = [&](const Group& group) { return now < group.time + kSecondLookupAge; };
    const auto due_count = std::ranges::find_if(new_groups_, is_young) - new_groups_.begin();
    std::vector<OpenQuestion*> questions;
    for (Group& group : new_groups_) {
      const bool is_due = !is_young(group);
      const bool is_first = !std::exchange(group.has_first_lookup, true);
      for (OpenQuestion& open : group.questions) {
        if (is_first || (is_due && open.question.is_final())) questions.push_back(&open);
      }
    }
    co_await route_questions(std::move(questions));
    std::move(new_groups_.begin(), new_groups_.begin() + due_count, std::back_inserter(old_groups_));
    new_groups_.erase(new_groups_.begin(), new_groups_.begin() + due_count);
    if (!old_groups_.empty() && !std::exchange(is_finishing_, true))
      context_.loop.spawn_task(finish_old_groups());
  }
  is_routing_ = false;
}

Task<> QuestionRouter::finish_old_groups() {
  while (!old_groups_.empty()) {
    const Timestamp now = context_.loop.get_monotonic_time();
    if (const Duration delay = get_aligned_delay(now, old_groups_.front().end_time, kStoreInterval)) {
      co_await sleep_for(context_.loop, delay);
      continue;
    }
    std::vector<OpenQuestion*> questions;
    int64_t count = 0;
    for (; count < std::ssize(old_groups_) && old_groups_[count].end_time <= now; ++count) {
      for (OpenQuestion& open : old_groups_[count].questions) {
        if (open.question.is_final() && !open.is_for_all_nodes) questions.push_back(&open);
      }
    }
    // In this order: a node that publishes its leg after the lookup then finds the question.
    co_await store_questions(questions);
    co_await route_questions(std::move(questions));
    context_.loop.spawn_task(acknowledge_after_commit(old_groups_[count - 1].number));
    old_groups_.erase(old_groups_.begin(), old_groups_.begin() + count);
  }
  is_finishing_ = false;
}

Task<> QuestionRouter::acknowledge_after_commit(uint64_t last_number) {
  co_await sink_.wait_for_commit();
  sink_.acknowledge_questions(last_number);
}

Task<> QuestionRouter::store_questions(std::span<OpenQuestion* const> questions) {
  std::vector<std::vector<OpenQuestion*>> batches;
  std::map<int64_t, std::pair<size_t, size_t>> open_batches;  // The index and size, by slice.
  for (OpenQuestion* open : questions) {
    auto& [index, size] = open_batches[get_slice(open->question.time())];
    if (size == 0 || size >= kMaxBatchSize) {
      std::tie(index, size) = std::pair(batches.size(), 0);
      batches.emplace_back();
    }
    batches[index].push_back(open);
    size += open->question.ByteSizeLong() + 1;
  }
  std::vector<Task<Status>> writes;
  for (const std::vector<OpenQuestion*>& members : batches) {
    pb::QuestionBatch batch;
    batch.set_sender(context_.name);
    batch.set_slice(get_slice(members.front()->question.time()));
    for (const OpenQuestion* open : members) *batch.add_questions() = make_stored_question(open->question);
    writes.push_back(directory_.store_questions(std::move(batch)));
  }
  const std::vector<Status> results = co_await wait_for_all(context_.loop, std::move(writes));
  for (size_t index = 0; index < batches.size(); ++index) {
    if (results[index].ok()) continue;
    for (OpenQuestion* open : batches[index]) route_to_all_nodes(*open);
  }
}

Task<> QuestionRouter::route_questions(std::vector<OpenQuestion*> questions) {
  std::erase_if(questions, [](const OpenQuestion* open) { return open->is_for_all_nodes; });
  std::set<uint64_t> hashes;
  for (const OpenQuestion* open : questions)
    hashes.insert(open->question.call_id_hashes().begin(), open->question.call_id_hashes().end());
  const DirectoryClient::NodesByHash nodes = co_await directory_.find_nodes(std::move(hashes));
  std::vector<pb::RoutedQuestion> routes;
  for (OpenQuestion* open : questions) {
    const auto& named_hashes = open->question.call_id_hashes();
    if (!std::all_of(named_hashes.begin(), named_hashes.end(),
                     [&](uint64_t hash) { return nodes.contains(hash); })) {
      route_to_all_nodes(*open);
      continue;
    }
    pb::RoutedQuestion route;
    for (const uint64_t hash : named_hashes) {
      for (const std::string& node : nodes.at(hash)) {
        if (node != context_.name && open->destinations.insert(node).second) route.add_destinations(node);
      }
    }
    if (route.destinations().empty()) continue;
    *route.mutable_question() = open->question;
    routes.push_back(std::move(route));
  }
  sink_.add_routes(std::move(routes));
}

// A failure of the index then costs traffic, and no link.
void QuestionRouter::route_to_all_nodes(OpenQuestion& open) {
  open.is_for_all_nodes = true;
  pb::RoutedQuestion route;
  *route.mutable_question() = open.question;
  route.set_is_for_all_nodes(true);
  sink_.add_routes({std::move(route)});
}

void QuestionRouter::report_progress(Timestamp published_until, Timestamp last_leg_time) {
  published_until_ = published_until;
  last_leg_time_ = last_leg_time;
  if (is_reading_ || read_until_ >= published_until) return;
  if (!has_missed_questions()) {
    read_until_ = published_until;
  } else if (get_slice(read_until_) < get_slice(published_until)) {
    is_reading_ = true;
    context_.loop.spawn_task(read_missed_questions());
  }
}

// True if the last lookup of a question from read_until_ on may have preceded a record of this node.
bool QuestionRouter::has_missed_questions() const {
  return context_.clock.get_time() + kClockMargin >= read_until_ + kLastLookupAge &&
         last_leg_time_ + kClockMargin >= read_until_ &&
         context_.membership.get_view()->get_topology()->get_sites().size() >= kMinDirectorySnifferCount;
}

// Reads one slice, whose legs are published.
Task<> QuestionRouter::read_missed_questions() {
  read_until_ = std::clamp(context_.clock.get_time() - kMaxPartitionDuration, read_until_, published_until_);
  pb::ReadQuestionsRequest request;
  request.set_slice(get_slice(read_until_));
  for (bool has_more = request.slice() < get_slice(published_until_); has_more;) {
    auto page = co_await directory_.read_questions(request);
    if (page.ok()) {
      std::vector<pb::RoutedQuestion> routes;
      for (pb::QuestionBatch& batch : *page->mutable_batches()) {
        if (batch.sender() == context_.name) continue;
        for (pb::Question& question : *batch.mutable_questions()) {
          routes.emplace_back().set_sender(batch.sender());
          *routes.back().mutable_question() = std::move(question);
        }
      }
      sink_.add_routes(std::move(routes));
      co_await sink_.wait_for_commit();
      request.set_page_token(page->next_page_token());
      has_more = !page->next_page_token().empty();
      if (!has_more) read_until_ = get_slice_start(request.slice() + 1);
    }
    co_await sleep_for(context_.loop, page.ok() ? kPageInterval : kStoreInterval);
  }
  is_reading_ = false;
}

}  // namespace callcap
