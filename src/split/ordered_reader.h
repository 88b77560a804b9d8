#pragma once

#include <map>

#include "split/capture_file.h"

namespace callcap {

// Sorts the packets of one capture file by time, within a window that adapts to the file's disorder. Packets
// that are later than the window get the time of the last packet taken.
class OrderedReader {
 public:
  // Adds `time_shift` to every timestamp.
  OrderedReader(CaptureFile file, Duration time_shift);

  // Packets before this time can be taken. kMaxTimestamp once the whole file is read.
  Timestamp get_horizon() const;
  // Requires get_horizon() < kMaxTimestamp.
  void read_ahead();
  // Removes the packets before `until`. They stay valid until the next call of take_packets or read_ahead.
  std::span<Observation> take_packets(Timestamp until);
  // A lower bound on the time of the next packet, or kMaxTimestamp if none is left.
  Timestamp get_next_time() const;

  // A lower bound on the times of the packets after those read so far, given the file's disorder.
  Timestamp get_unread_time() const { return std::max<Timestamp>(0, read_time_ - 2 * max_disorder_); }
  const CaptureFile& get_file() const { return file_; }
  // The reason why reading ended before the end of the file.
  const Status& get_error() const { return error_; }
  uint64_t get_retimed_packet_count() const { return retimed_packet_count_; }

 private:
  // Two consecutive packets that are far behind the previous ones are a step of the clock: they and the rest
  // are removed, with an error. A single one gets a later time.
  Status remove_backward_step(std::vector<Observation>& packets);
  void add_batch(PacketBatch batch);

  CaptureFile file_;
  Duration time_shift_;
  std::vector<Observation> packets_;  // Sorted. The first `taken_count_` are no longer valid.
  size_t taken_count_ = 0;
  std::multimap<Timestamp, Buffer> buffers_;  // By the time of their latest packet.
  size_t buffered_size_ = 0;
  Timestamp read_time_ = 0;  // The typical time of the packets read last.
  Timestamp previous_file_time_ = 0;
  std::array<Timestamp, 2> recent_file_times_{};  // Of the last packets that were not far behind.
  bool is_previous_behind_ = false;
  Timestamp taken_until_ = 0;
  Duration max_disorder_ = 0;
  bool is_finished_ = false;
  Status error_;
  uint64_t retimed_packet_count_ = 0;
};

}  // namespace callcap
