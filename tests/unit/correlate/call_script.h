#pragma once

#include <set>

#include "unit/correlate/fabric.h"

namespace callcap::testing {

// The path of a call through the proxy and the relay.
struct ScriptPath {
  std::string_view callee = kCarrier;
  bool has_relay_control = false;
};

// Sends consecutive calls that have one Call-ID and From tag. Each SIP message has a step of Fabric of its
// own on each hop, so that an outage can start and end between any two.
class CallScript {
 public:
  enum Party { kCaller, kCallee };

  struct Transaction {
    std::string method;
    Party requester = kCaller;
    int sequence_number = 0;
    std::string branch;
    bool is_initial = false;
  };

  struct Step {
    double time = 0;
    std::string name;  // Such as "first:INVITE/200", with "late" for the call after start_late_messages.
    std::string call;
    std::set<std::string> identifiers;  // Its callee tag, and its branch in an INVITE or BYE transaction.
  };

  static constexpr double kStepSeconds = 0.1;

  CallScript(Fabric& fabric, ScriptPath path) : fabric_(fabric), path_(path) {}

  // `name` is the owner of the following packets.
  void start_call(const std::string& name);
  void start_late_messages();
  void set_callee_tag(const std::string& tag) { callee_tag_ = tag; }
  void set_callee_number(const std::string& number) { callee_number_ = number; }
  void skip_time(double seconds) { time_ += seconds; }

  Transaction send_invite();
  Transaction send_request(const std::string& method, Party requester = kCaller);
  void send_response(const Transaction& transaction, int status);
  void send_ack(const Transaction& invite, bool is_answered = true);
  // Sends the response with `status` and its ACK, and media after an answer.
  void complete_invite(const Transaction& invite, int status);
  void send_transaction(const std::string& method, Party requester = kCaller);

  // True if the call `name` has been sent a BYE.
  bool has_end(const std::string& name) const { return ended_calls_.contains(name); }
  const Transaction& get_last_invite() const { return last_invite_; }
  const std::vector<Step>& get_steps() const { return steps_; }
  double get_next_step_time() const { return time_; }

 private:
  void send_message(const Transaction& transaction, int status);
  void send_relay_command(const Transaction& transaction, int status, const std::string& sdp,
                          const std::string& reply_sdp);

  Fabric& fabric_;
  ScriptPath path_;
  Call call_;
  int call_count_ = 0;
  int token_count_ = 0;
  std::array<int, 2> sequence_numbers_ = {};  // By Party.
  std::string callee_tag_;
  std::string callee_number_ = "200";
  double time_ = 10;
  Transaction last_invite_;
  std::string step_prefix_;
  std::vector<Step> steps_;
  std::set<std::string> ended_calls_;
};

}  // namespace callcap::testing
