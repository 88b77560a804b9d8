#pragma once

#include <functional>

#include "split/input_layout.h"
#include "split/input_loss.h"
#include "split/ordered_reader.h"

namespace callcap {

// Merges the capture files of one node by time, and determines each packet's interface and direction.
class NodeReader {
 public:
  // Frames are valid during the call only.
  using Consumer = std::function<void(std::span<const Observation>)>;

  // Subtracts `clock_offset` from every timestamp. `node` must outlive the reader.
  NodeReader(const InputNode& node, Duration clock_offset);

  // Passes the unread packets before `until` to `consumer`, in batches.
  void read_packets(Timestamp until, const Consumer& consumer);
  // A lower bound on the time of the next packet, or kMaxTimestamp if none is left.
  Timestamp get_next_time() const;

  // What Observation::interface_index refers to. Grows while pcapng files are read.
  const std::vector<CaptureInterface>& get_interfaces() const { return interfaces_; }
  bool has_open_file() const { return !sources_.empty(); }
  // One error for each file that could not be read to its end.
  std::vector<Status> get_errors() const;
  // The losses that the part read so far shows.
  std::vector<InputLoss> list_losses() const;
  // For each address of a file's interface, the time from the first to the last packet read from that file.
  std::vector<std::pair<IpAddress, TimeRange>> list_address_ranges() const;
  uint64_t get_read_size() const;
  uint64_t get_retimed_packet_count() const;
  uint64_t get_dropped_packet_count() const;

 private:
  struct Source {
    const InputFile* file = nullptr;
    OrderedReader reader;
    std::vector<uint16_t> interface_indexes;  // In `interfaces_`, by the file's own index.
    TimeRange packet_range;
  };

  std::span<const Observation> take_merged_packets(Timestamp until);
  void label_packets(Source& source, std::span<Observation> packets);

  const InputNode& node_;
  Duration clock_offset_;
  std::vector<Source> sources_;
  std::vector<Status> open_errors_;
  std::vector<CaptureInterface> interfaces_;
  std::array<std::vector<Observation>, 2> merge_buffers_;
};

}  // namespace callcap
