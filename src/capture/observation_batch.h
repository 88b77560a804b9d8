#pragma once

#include <linux/if_ether.h>

#include <vector>

#include "base/packet_source.h"
#include "capture/bpf/abi.h"

namespace callcap {

// Converts ring records to the observations of the frames as they were on the wire: it inserts offloaded VLAN
// tags and splits UDP aggregates. Other frames are not copied.
class ObservationBatch {
 public:
  // `frame` must stay valid until flush_observations. `link_type` is that of the record's interface.
  void add_record(const hook::RecordHeader& record, const void* frame, uint16_t link_type, Timestamp time,
                  uint32_t truncated_size = 0) {
    Observation& observation = observations_.emplace_back();
    observation.time = time;
    observation.frame = {static_cast<const uint8_t*>(frame), record.frame_size};
    observation.truncated_size = truncated_size;
    observation.interface_index = record.interface_index;
    observation.direction = record.is_egress ? Direction::kEgress : Direction::kIngress;
    const bool is_ethernet = link_type == kLinkTypeEthernet;
    if (is_ethernet && record.vlan_type != hook::kNoVlan) insert_vlan_tag(record);
    if (record.udp_segment_size != 0) split_udp_aggregate(record.udp_segment_size, is_ethernet);
  }

  // A full batch still fits in the L1 or L2 cache.
  bool is_full() const { return observations_.size() >= 128; }
  void flush_observations(const PacketSource::Consumer& consumer);

 private:
  // Both modify the last observation.
  void insert_vlan_tag(const hook::RecordHeader& record);
  void split_udp_aggregate(size_t segment_size, bool is_ethernet);
  MutableByteView concatenate_frame(std::initializer_list<ByteView> parts);

  std::vector<Observation> observations_;
  std::vector<Bytes> frame_buffers_;
  size_t used_buffer_count_ = 0;
};

}  // namespace callcap
