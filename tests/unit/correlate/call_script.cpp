#include "unit/correlate/call_script.h"

namespace callcap::testing {
namespace {

std::string format_sdp(const Endpoint& media) {
  return fmt::format("v=0\r\no=- 1 1 IN IP4 {0}\r\nc=IN IP4 {0}\r\nm=audio {1} RTP/AVP 0\r\n",
                     format_ip_address(media.address), media.port);
}

// Omits the fields with an empty value.
std::string format_ng_message(int cookie, const std::map<std::string, std::string>& fields) {
  std::string text = fmt::format("{} d", cookie);
  for (const auto& [key, value] : fields) {
    if (!value.empty()) text += fmt::format("{}:{}{}:{}", key.size(), key, value.size(), value);
  }
  return text + "e";
}

}  // namespace

void CallScript::start_call(const std::string& name) {
  call_ = make_call(++call_count_);
  call_.id = name;
  call_.caller.address = call_.caller_public.address = make_call(1).caller.address;
  call_.callee.address = *parse_ip_address(path_.callee);
  sequence_numbers_ = {};
  callee_tag_ = step_prefix_ = name;
}

void CallScript::start_late_messages() {
  skip_time(70);
  step_prefix_ = "late";
}

CallScript::Transaction CallScript::send_invite() {
  const Transaction invite{"INVITE", kCaller, ++sequence_numbers_[kCaller], std::to_string(++token_count_),
                           true};
  send_message(invite, 0);
  return last_invite_ = invite;
}

CallScript::Transaction CallScript::send_request(const std::string& method, Party requester) {
  const Transaction request{method, requester, ++sequence_numbers_[requester],
                            std::to_string(++token_count_)};
  send_message(request, 0);
  if (method == "BYE") ended_calls_.insert(call_.id);
  return request;
}

void CallScript::send_response(const Transaction& transaction, int status) {
  send_message(transaction, status);
}

void CallScript::send_ack(const Transaction& invite, bool is_answered) {
  send_message({"ACK", invite.requester, invite.sequence_number, invite.branch + (is_answered ? "ack" : "")},
               0);
}

void CallScript::complete_invite(const Transaction& invite, int status) {
  send_response(invite, status);
  send_ack(invite, status == 200);
  if (status != 200) return;
  fabric_.send_rtp(time_, time_ + 0.2, get_caller_route(call_), 2 * call_count_, call_.id);
  fabric_.send_rtp(time_, time_ + 0.2, get_callee_route(call_), 2 * call_count_ + 1, call_.id);
  skip_time(3);
}

void CallScript::send_transaction(const std::string& method, Party requester) {
  const Transaction request = send_request(method, requester);
  method == "INVITE" ? complete_invite(request, 200) : send_response(request, 200);
}

void CallScript::send_message(const Transaction& transaction, int status) {
  const bool is_from_caller = (transaction.requester == kCaller) == (status == 0);
  const bool has_sdp = transaction.method == "INVITE" && (status == 0 || status == 183 || status == 200);
  const Endpoint proxy = make_endpoint(kProxy, 5060);
  std::array<Endpoint, 3> path = {Endpoint{call_.caller.address, 5060}, proxy, {call_.callee.address, 5060}};
  std::array<std::string, 2> bodies;
  if (has_sdp) {
    bodies = {format_sdp(is_from_caller ? call_.caller : call_.callee),
              format_sdp(is_from_caller ? call_.core : call_.access)};
  }
  if (!is_from_caller) std::ranges::reverse(path);
  std::array<std::string, 2> parties = {
      "<sip:100@host>;tag=caller", "<sip:" + callee_number_ + "@host>" +
                                       (transaction.is_initial && status == 0 ? "" : ";tag=" + callee_tag_)};
  if (transaction.requester == kCallee) std::ranges::reverse(parties);
  std::set<std::string> identifiers;
  if (!transaction.is_initial || status != 0) identifiers.insert(callee_tag_);
  if (transaction.method != "UPDATE") identifiers.insert(transaction.branch);
  for (const size_t hop : {0, 1}) {
    std::string vias = fmt::format("Via: SIP/2.0/UDP agent;branch=z9hG4bK{}\r\n", transaction.branch);
    if ((hop == 1) == (status == 0))
      vias.insert(0, fmt::format("Via: SIP/2.0/UDP proxy;branch=z9hG4bK{}.proxy\r\n", transaction.branch));
    const std::string message = fmt::format(
        "{}\r\n{}Record-Route: <sip:{};lr>\r\nFrom: {}\r\nTo: {}\r\nCall-ID: reused\r\nCSeq: {} {}\r\n"
        "Content-Type: application/sdp\r\nContent-Length: {}\r\n\r\n{}",
        status == 0 ? transaction.method + " sip:host SIP/2.0" : fmt::format("SIP/2.0 {} Reason", status),
        vias, kProxy, parties[0], parties[1], transaction.sequence_number, transaction.method,
        bodies[hop].size(), bodies[hop]);
    fabric_.send_udp(time_ + 0.01, {{path[hop], path[hop + 1]}}, as_bytes(message), call_.id);
    if (hop == 0 && path_.has_relay_control) send_relay_command(transaction, status, bodies[0], bodies[1]);
    steps_.push_back({time_,
                      fmt::format("{}:{}{}", step_prefix_, transaction.method,
                                  status == 0 ? "" : "/" + std::to_string(status)),
                      call_.id, identifiers});
    skip_time(kStepSeconds);
  }
}

void CallScript::send_relay_command(const Transaction& transaction, int status, const std::string& sdp,
                                    const std::string& reply_sdp) {
  const bool is_end = status == 0 ? transaction.method == "BYE" : transaction.is_initial && status >= 300;
  if (sdp.empty() && !is_end) return;
  std::array<std::string, 2> tags = {"caller", transaction.is_initial && status == 0 ? "" : callee_tag_};
  if (transaction.requester == kCallee) std::ranges::reverse(tags);
  const Hop hop = {make_endpoint(kProxy, 3000), make_endpoint(kRelay, 2223)};
  const std::string command =
      format_ng_message(++token_count_, {{"command", is_end ? "delete" : (status == 0 ? "offer" : "answer")},
                                         {"call-id", "reused"},
                                         {"from-tag", tags[0]},
                                         {"to-tag", tags[1]},
                                         {"sdp", sdp}});
  fabric_.send_udp(time_ + 0.05, {hop}, as_bytes(command), call_.id);
  fabric_.send_udp(time_ + 0.06, {{hop.destination, hop.source}},
                   as_bytes(format_ng_message(token_count_, {{"result", "ok"}, {"sdp", reply_sdp}})),
                   call_.id);
}

}  // namespace callcap::testing
