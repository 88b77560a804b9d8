#pragma once

#include "base/observation.h"
#include "base/topology.h"
#include "manifest/coverage.h"
#include "split/input_loss.h"

namespace callcap {

// The coverage of capture files. A file does not say when its capture started or stopped, so a node covers
// the whole input unless it has an InputLoss or another node exchanged packets of a call with one of its
// addresses outside the first and last packet of that address's interface.
class InputCoverage {
 public:
  explicit InputCoverage(std::shared_ptr<const Topology> topology) : topology_(std::move(topology)) {}

  void add_node(const std::string& node, Duration clock_offset) { nodes_[node].clock_offset = clock_offset; }
  // `interfaces` are those of `node`.
  void add_packets(const std::string& node, std::span<const Observation> packets,
                   std::span<const CaptureInterface> interfaces);
  // Notes that the capture of the interface with `address` ran during `range`.
  void add_address_range(const std::string& node, const IpAddress& address, TimeRange range);
  void add_loss(const std::string& node, pb::Loss loss) { nodes_.at(node).losses.push_back(std::move(loss)); }
  void set_input_losses(std::vector<InputLoss> losses) { input_losses_ = std::move(losses); }
  const std::vector<InputLoss>& get_input_losses() const { return input_losses_; }
  // Notes the traffic that `record` shows to and from other nodes.
  void add_record(const pb::Record& record);

  // From the first to the last packet so far.
  TimeRange get_input_range() const { return input_range_; }
  CoverageTable build_table(Timestamp end) const;

 private:
  static constexpr TimeRange kNoRange = {kMaxTimestamp, 0};

  struct Address {
    TimeRange packet_range = kNoRange;
    TimeRange peer_traffic_range = kNoRange;
  };
  struct Node {
    Duration clock_offset = 0;
    std::map<IpAddress, Address> addresses;
    std::vector<pb::Loss> losses;
  };

  void add_traffic(const std::string& observer, const Endpoint& source, const Endpoint& destination,
                   TimeRange range);

  std::shared_ptr<const Topology> topology_;
  std::map<std::string, Node> nodes_;
  std::vector<InputLoss> input_losses_;
  TimeRange input_range_ = kNoRange;
};

}  // namespace callcap
