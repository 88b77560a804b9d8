#include "traffic/sip_message.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace callcap::traffic {
namespace {

std::string_view get_reason_phrase(int status) {
  static const std::map<int, std::string_view> kPhrases = {{100, "Trying"},
                                                           {180, "Ringing"},
                                                           {183, "Session Progress"},
                                                           {200, "OK"},
                                                           {202, "Accepted"},
                                                           {302, "Moved Temporarily"},
                                                           {401, "Unauthorized"},
                                                           {404, "Not Found"},
                                                           {407, "Proxy Authentication Required"},
                                                           {408, "Request Timeout"},
                                                           {480, "Temporarily Unavailable"},
                                                           {486, "Busy Here"},
                                                           {487, "Request Terminated"},
                                                           {503, "Service Unavailable"}};
  return kPhrases.at(status);
}

// A hop in the direction of a request.
struct RequestHop {
  Hop hop;
  Socket sent_by;
  uint64_t branch_seed = 0;
};

class MessageFormatter {
 public:
  MessageFormatter(const CallPlan& call, const SipRoute& route, size_t hop_index, const SipMessage& message)
      : call_(call), hop_(route[hop_index]), message_(message), transaction_(message.transaction) {
    for (const SipHop& hop : route) {
      if (hop.dialog.call_id != hop_.dialog.call_id) continue;
      if (&hop == &hop_) position_ = leg_hops_.size();
      leg_hops_.push_back(transaction_.is_from_caller
                              ? RequestHop{hop.hop, hop.sent_by, hop.branch_seed}
                              : RequestHop{hop.hop.get_reverse(), hop.hop.destination, ~hop.branch_seed});
    }
    if (!transaction_.is_from_caller) {
      std::reverse(leg_hops_.begin(), leg_hops_.end());
      position_ = leg_hops_.size() - 1 - position_;
    }
  }

  std::string format_message() {
    add_start_line();
    add_vias();
    if (!message_.is_hop_by_hop && hop_.has_route_set) add_route_set();
    add_dialog_headers();
    add_capabilities();
    text_ += message_.extra_headers;
    if (!message_.body.empty()) add_line("Content-Type: {}", message_.content_type);
    add_line("Content-Length: {}\r\n", message_.body.size());
    return text_ + message_.body;
  }

 private:
  template <typename... Arguments>
  void add_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Arguments>(arguments)...);
    text_ += "\r\n";
  }

  bool is_request() const { return message_.status == 0; }
  const std::string& get_from_number() const {
    return transaction_.is_from_caller ? call_.caller_number : call_.callee_number;
  }
  const std::string& get_to_number() const {
    return transaction_.is_from_caller ? call_.callee_number : call_.caller_number;
  }

  void add_start_line() {
    if (!is_request()) return add_line("SIP/2.0 {} {}", message_.status, get_reason_phrase(message_.status));
    const RequestHop& target = transaction_.is_initial ? leg_hops_[position_] : leg_hops_.back();
    add_line("{} sip:{}@{} SIP/2.0", transaction_.method, get_to_number(),
             format_socket(target.hop.destination));
  }

  void add_vias() {
    // The ACK of a 2xx response is a transaction of its own.
    const int branch_key =
        2 * transaction_.sequence_number + (transaction_.method == "ACK" && !transaction_.is_initial);
    for (size_t count = 0; count <= (message_.is_hop_by_hop ? 0 : position_); ++count) {
      const RequestHop& hop = leg_hops_[position_ - count];
      std::string received;
      if (hop.sent_by != hop.hop.source) {
        received = is_request() && count == 0 ? ";rport"
                                              : fmt::format(";received={};rport={}",
                                                            format_host(hop.hop.source), hop.hop.source.port);
      }
      add_line("Via: SIP/2.0/UDP {}{};branch=z9hG4bK{:016x}", format_socket(hop.sent_by), received,
               mix_seed(hop.branch_seed, branch_key));
    }
  }

  void add_route_set() {
    if (is_request() && !transaction_.is_initial) {
      for (size_t index = position_; index + 1 < leg_hops_.size(); ++index) {
        add_line("Route: <sip:{};lr;ftag={}>", format_socket(leg_hops_[index].hop.destination),
                 hop_.dialog.from_tag);
      }
    } else if (transaction_.is_initial && message_.status != 100 && message_.status < 300) {
      for (size_t index = is_request() ? position_ : leg_hops_.size() - 1; index > 0; --index) {
        add_line("Record-Route: <sip:{};lr;ftag={}>", format_socket(leg_hops_[index].sent_by),
                 hop_.dialog.from_tag);
      }
    }
  }

  void add_dialog_headers() {
    const Dialog& dialog = hop_.dialog;
    const bool has_to_tag = !transaction_.is_initial || message_.status > 100 || transaction_.method == "ACK";
    const std::string& to_tag = transaction_.is_from_caller ? dialog.to_tag : dialog.from_tag;
    if (is_request()) add_line("Max-Forwards: {}", 70 - position_);
    add_line("From: <sip:{}@carrier.example>;tag={}", get_from_number(),
             transaction_.is_from_caller ? dialog.from_tag : dialog.to_tag);
    add_line("To: <sip:{}@carrier.example>{}", get_to_number(), has_to_tag ? ";tag=" + to_tag : "");
    add_line("Call-ID: {}", dialog.call_id);
    add_line("CSeq: {} {}", transaction_.sequence_number + hop_.sequence_offset, transaction_.method);
  }

  void add_capabilities() {
    const bool refreshes_target = transaction_.method == "INVITE" || transaction_.method == "UPDATE";
    if (!refreshes_target || message_.status == 100 || message_.status >= 300) return;
    const Socket& contact = is_request() ? leg_hops_.front().sent_by : leg_hops_.back().hop.destination;
    add_line("Contact: <sip:{}@{}>", is_request() ? get_from_number() : get_to_number(),
             format_socket(contact));
    add_line("Allow: INVITE, ACK, BYE, CANCEL, OPTIONS, PRACK, UPDATE, REFER, NOTIFY, INFO");
    add_line("Supported: 100rel, replaces, timer");
    add_line("{}: ExampleSwitch/{}.{}", is_request() ? "User-Agent" : "Server", 2 + contact.host % 7,
             contact.host % 23);
    if (is_request() && transaction_.is_initial) {
      add_line("P-Asserted-Identity: <sip:{}@carrier.example>", call_.caller_number);
      text_ += hop_.link_headers;
    }
  }

  const CallPlan& call_;
  const SipHop& hop_;
  const SipMessage& message_;
  const Transaction& transaction_;
  std::vector<RequestHop> leg_hops_;  // The hops with the Call-ID of hop_, in the order of the request.
  size_t position_ = 0;               // Of hop_ in leg_hops_.
  std::string text_;
};

}  // namespace

std::string format_sip_message(const CallPlan& call, const SipRoute& route, size_t hop_index,
                               const SipMessage& message) {
  return MessageFormatter(call, route, hop_index, message).format_message();
}

}  // namespace callcap::traffic
