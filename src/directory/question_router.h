#pragma once

#include <deque>

#include "directory/directory_client.h"
#include "runtime/synchronization.h"

namespace callcap {

// The engine of the router's sniffer.
class QuestionSink {
 public:
  virtual void add_routes(std::vector<pb::RoutedQuestion> routes) = 0;
  // Returns once the capture log has all routes that were added before the call.
  virtual Task<> wait_for_commit() = 0;
  // The questions with numbers up to `last_number` need not be repeated after a restart.
  virtual void acknowledge_questions(uint64_t last_number) = 0;

 protected:
  ~QuestionSink() = default;
};

// Gets each final question to every node that has one of its legs. Either the sender finds that node in the
// index, or the node published late and finds the question. docs/design/directory.md has the argument. Used
// on the event loop only, and destroyed after the loop has stopped.
class QuestionRouter {
 public:
  // This node needs no stored question before `read_until`. `sink` must outlive the router.
  QuestionRouter(NodeContext& context, QuestionSink& sink, Timestamp read_until)
      : context_(context), sink_(sink), read_until_(read_until) {}

  // This node asked `questions` at `time`. `number` increases with each call.
  void add_questions(uint64_t number, Timestamp time, std::vector<pb::Question> questions);
  // The index has the records of this node's legs that began before `published_until`, and the node has had
  // no leg since `last_leg_time`.
  void report_progress(Timestamp published_until, Timestamp last_leg_time);
  // For the constructor in the next process.
  Timestamp get_read_until() const { return read_until_; }

 private:
  struct OpenQuestion {
    pb::Question question;
    std::set<std::string> destinations;  // Those that have a route.
    bool is_for_all_nodes = false;
  };
  struct Group {
    uint64_t number = 0;
    Timestamp time = 0;      // Monotonic, as is the next.
    Timestamp end_time = 0;  // Of the last lookup, if a question is final.
    std::vector<OpenQuestion> questions;
    bool has_first_lookup = false;
  };

  // These run while their queue has a group.
  Task<> route_new_groups();
  Task<> finish_old_groups();
  Task<> acknowledge_after_commit(uint64_t last_number);
  Task<> store_questions(std::span<OpenQuestion* const> questions);
  Task<> route_questions(std::vector<OpenQuestion*> questions);
  void route_to_all_nodes(OpenQuestion& open);
  Task<> read_missed_questions();
  bool has_missed_questions() const;

  NodeContext& context_;
  QuestionSink& sink_;
  DirectoryClient directory_{context_};
  std::deque<Group> new_groups_;  // They await their first or second lookup.
  std::deque<Group> old_groups_;
  Condition group_added_{context_.loop};
  bool is_routing_ = false;
  bool is_finishing_ = false;
  bool is_reading_ = false;
  Timestamp read_until_ = 0;
  Timestamp published_until_ = 0;
  Timestamp last_leg_time_ = 0;
};

}  // namespace callcap
