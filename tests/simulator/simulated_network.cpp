#include "simulator/simulated_network.h"

namespace callcap {

SimulatedNetwork::SimulatedNetwork(Scheduler& scheduler, SimulatedLinks& links, EventLoop& loop,
                                   const IpAddress& address)
    : scheduler_(scheduler), links_(links), loop_(loop), address_(address) {
  links_.processes[address_] = this;
  links_.powered_off_machines.erase(address_);
}

SimulatedNetwork::~SimulatedNetwork() {
  links_.processes.erase(address_);
  while (!unanswered_requests_.empty())
    send_response(unanswered_requests_.begin()->first, absl::UnavailableError("Connection reset by peer"));
}

Task<StatusOr<Message>> SimulatedNetwork::send_request(Endpoint destination, std::string method,
                                                       Message request, Duration timeout) {
  const uint64_t request_id = links_.next_request_id++;
  ++links_.request_counts[method];
  const Future<StatusOr<Message>> response(loop_);
  pending_responses_.emplace(request_id, response);

  const size_t size = request.body.size();
  links_.byte_counts[method] += size;
  Duration uplink_delay = 0;
  if (const auto uplink = links_.uplinks.find(address_);
      uplink != links_.uplinks.end() && destination.address != address_) {
    for (const SharedBytes& attachment : request.attachments)
      uplink_delay = uplink->second.queue_transfer(attachment.size());
  }
  auto deliver_request = [&links = links_, client = address_, server = destination.address, request_id,
                          method = std::move(method), request = std::move(request)]() mutable {
    if (links.blocked_links.contains({client, server})) return;
    const auto process = links.processes.find(server);
    if (process == links.processes.end()) {
      deliver_response(links, server, client, request_id, absl::UnavailableError("Connection refused"));
      return;
    }
    request.peer_name = links.node_names[client];
    SimulatedNetwork& network = *process->second;
    network.unanswered_requests_[request_id] = client;
    network.loop_.spawn_task(network.serve_request(request_id, std::move(method), std::move(request)));
  };
  scheduler_.schedule_event(uplink_delay + get_delivery_delay(destination.address, size),
                            std::move(deliver_request));

  co_await response.wait_until_ready(timeout);
  pending_responses_.erase(request_id);
  if (!response.is_ready()) co_return make_timeout_error(timeout);
  co_return std::move(response.get_value());
}

// Messages to one destination keep their order, as on a TCP connection.
Duration SimulatedNetwork::get_delivery_delay(const IpAddress& destination, size_t size) {
  Duration latency =
      destination == address_ ? 0 : scheduler_.generate_uniform(links_.min_latency, links_.max_latency);
  if (links_.delay_between_domains > 0 &&
      links_.failure_domains[address_] != links_.failure_domains[destination])
    latency += links_.delay_between_domains;
  Timestamp& delivery_time = last_delivery_times_[destination];
  const bool crosses_sites =
      links_.delay_between_sites > 0 && links_.sites[address_] != links_.sites[destination];
  if (crosses_sites) latency += links_.delay_between_sites;
  delivery_time = std::max(delivery_time, scheduler_.get_time() + latency);
  if (crosses_sites && links_.bytes_per_second_between_sites > 0)
    delivery_time += static_cast<int64_t>(size) * kSecond / links_.bytes_per_second_between_sites;
  return delivery_time - scheduler_.get_time();
}

Task<> SimulatedNetwork::serve_request(uint64_t request_id, std::string method, Message request) {
  co_await sleep_for(loop_, 0);  // A paused process does not get past this.
  uint64_t& byte_count = links_.byte_counts[method];
  StatusOr<Message> response = co_await dispatch_request(std::move(method), std::move(request));
  if (response.ok()) byte_count += response->body.size();
  send_response(request_id, std::move(response));
}

void SimulatedNetwork::send_response(uint64_t request_id, StatusOr<Message> response) {
  const IpAddress client = unanswered_requests_.extract(request_id).mapped();
  const Duration delay = get_delivery_delay(client, response.ok() ? response->body.size() : 0);
  scheduler_.schedule_event(delay, [&links = links_, server = address_, client, request_id,
                                    response = std::move(response)]() mutable {
    deliver_response(links, server, client, request_id, std::move(response));
  });
}

void SimulatedNetwork::deliver_response(SimulatedLinks& links, const IpAddress& server,
                                        const IpAddress& client, uint64_t request_id,
                                        StatusOr<Message> response) {
  const auto process = links.processes.find(client);
  if (process == links.processes.end() || links.powered_off_machines.contains(server) ||
      links.blocked_links.contains({server, client}))
    return;
  if (const auto pending = process->second->pending_responses_.extract(request_id))
    pending.mapped().set_value(std::move(response));
}

}  // namespace callcap
