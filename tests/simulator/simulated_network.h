#pragma once

#include <set>

#include "runtime/network.h"
#include "runtime/synchronization.h"
#include "simulator/simulated_device.h"

namespace callcap {

class SimulatedNetwork;

// The state that the networks of all simulated processes share.
struct SimulatedLinks {
  std::map<IpAddress, SimulatedNetwork*> processes;
  std::map<IpAddress, std::string> node_names;
  // Machines that send no connection reset for a missing process.
  std::set<IpAddress> powered_off_machines;
  // Source and destination pairs whose messages are lost.
  std::set<std::pair<IpAddress, IpAddress>> blocked_links;
  Duration min_latency = 100;
  Duration max_latency = 600;
  // Added to the latency between machines of different failure domains.
  Duration delay_between_domains = 0;
  std::map<IpAddress, std::string> failure_domains;
  // Added to the latency between machines of different sites.
  Duration delay_between_sites = 0;
  // Of the message bodies from one machine to one in another site. 0 means no limit.
  int64_t bytes_per_second_between_sites = 0;
  std::map<IpAddress, std::string> sites;
  // The attachments of a machine's requests wait for its entry, if it has one. Other messages pass those.
  std::map<IpAddress, SimulatedDevice> uplinks;
  std::map<std::string, uint64_t> request_counts;  // By method.
  std::map<std::string, uint64_t> byte_counts;     // By method, of the bodies of requests and responses.
  uint64_t next_request_id = 0;
};

// The network of one simulated process.
class SimulatedNetwork : public Network {
 public:
  SimulatedNetwork(Scheduler& scheduler, SimulatedLinks& links, EventLoop& loop, const IpAddress& address);
  // Resets the connections of the requests that this process has not answered.
  ~SimulatedNetwork() override;

  Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                       Duration timeout) override;

 private:
  Duration get_delivery_delay(const IpAddress& destination, size_t size);
  Task<> serve_request(uint64_t request_id, std::string method, Message request);
  void send_response(uint64_t request_id, StatusOr<Message> response);
  static void deliver_response(SimulatedLinks& links, const IpAddress& server, const IpAddress& client,
                               uint64_t request_id, StatusOr<Message> response);

  Scheduler& scheduler_;
  SimulatedLinks& links_;
  EventLoop& loop_;
  IpAddress address_;
  std::map<uint64_t, Future<StatusOr<Message>>> pending_responses_;
  std::map<uint64_t, IpAddress> unanswered_requests_;
  std::map<IpAddress, Timestamp> last_delivery_times_;
};

}  // namespace callcap
