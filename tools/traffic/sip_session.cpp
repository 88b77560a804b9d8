#include "traffic/sip_session.h"

#include "traffic/relay_control.h"

namespace callcap::traffic {
namespace {

bool is_toward_gateway(const SipMessage& message) {
  return message.transaction.is_from_caller == (message.status == 0);
}

}  // namespace

Delivery SipSession::send_response(const Transaction& transaction, int status, Microseconds time,
                                   const MessageOptions& options) {
  SipMessage message{transaction,
                     status,
                     transaction.method == "CANCEL",
                     options.extra_headers,
                     options.sdp ? "application/sdp" : "message/sipfrag",
                     options.sip_fragment};
  const size_t end_hop = std::min(options.end_hop, route_.size());
  // The first hop after the element that rewrites SDP, which is Asterisk or else the edge proxy.
  const size_t rewriter_hop = builder_->outline.has_asterisk() ? get_last_hop() : 1;
  Delivery delivery;
  for (size_t count = 0; count < end_hop - options.first_hop; ++count) {
    const size_t hop_index = is_toward_gateway(message) ? options.first_hop + count : end_hop - 1 - count;
    const bool is_rewritten = is_toward_gateway(message) == (hop_index >= rewriter_hop);
    const bool leaves_rewriter = is_rewritten && (hop_index == rewriter_hop || hop_index + 1 == rewriter_hop);
    if (leaves_rewriter && (count > 0 || options.deletes_relay_session)) {
      delivery.relay_update = time + builder_->scenario.hop_delay;
      if (!builder_->outline.has_asterisk()) time = control_relay(message, options, time);
    }
    if (options.sdp) {
      message.body = format_sdp(builder_->outline, *options.sdp,
                                is_rewritten && !builder_->has_feature(Feature::kDirectMedia));
    }
    time = options.is_ignored && hop_index == get_last_hop()
               ? send_message(hop_index, message, time)
               : send_acknowledged_message(hop_index, message, time);
  }
  delivery.arrival = time;
  return delivery;
}

Microseconds SipSession::control_relay(const SipMessage& message, const MessageOptions& options,
                                       Microseconds time) {
  builder_->relay_controller = route_[0].edge_proxy;
  Dialog dialog = route_[0].dialog;
  if (!message.transaction.is_from_caller) std::swap(dialog.from_tag, dialog.to_tag);
  if (message.transaction.is_initial && (message.status == 0 || message.status >= 300)) dialog.to_tag.clear();
  if (options.deletes_relay_session && builder_->has_feature(Feature::kDeleteWithoutToTag))
    dialog.to_tag.clear();
  if (options.deletes_relay_session) return delete_relay_session(*builder_, dialog, route_[0].dialog, time);
  if (!options.sdp) return time;
  // Relay control names the offerer first, which for a late offer is not the sender of the request.
  if (options.sdp->is_offer != (message.status == 0)) std::swap(dialog.from_tag, dialog.to_tag);
  const Socket& sip_source = is_toward_gateway(message) ? route_[0].hop.source : route_[1].hop.destination;
  return update_relay_session(*builder_, dialog, *options.sdp, sip_source, time);
}

Microseconds SipSession::send_acknowledged_message(size_t hop_index, const SipMessage& message,
                                                   Microseconds time) {
  time = send_message(hop_index, message, time);
  SipMessage acknowledgement{message.transaction};
  if (message.transaction.method == "INVITE" && message.status == 0) {
    acknowledgement.status = 100;
  } else if (message.transaction.method == "CANCEL") {
    acknowledgement.status = 200;
  } else if (message.transaction.method == "INVITE" && message.status >= 300) {
    acknowledgement.transaction.method = "ACK";
  } else {
    return time;
  }
  acknowledgement.is_hop_by_hop = acknowledgement.status != 100;
  send_message(hop_index, acknowledgement, time);
  return time + builder_->draw_processing_delay();
}

Microseconds SipSession::send_message(size_t hop_index, const SipMessage& message, Microseconds time) {
  const SipHop& hop = route_[hop_index];
  time = builder_->send_datagram(is_toward_gateway(message) ? hop.hop : hop.hop.get_reverse(), time,
                                 hop.delay, format_sip_message(builder_->plan, route_, hop_index, message));
  return time + builder_->draw_processing_delay();
}

}  // namespace callcap::traffic
