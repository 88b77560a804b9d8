#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "tls/record_format.h"

namespace callcap::tls {

struct Record {
  int64_t position = 0;  // The TCP sequence number of its header, without wraparound.
  Bytes bytes;
};

// Finds the records in one direction of a TCP connection, and the bytes that the capture lacks. It continues
// at the next header after a missing segment, so that a loss delays no other record.
class RecordReassembler {
 public:
  struct Loss {
    TimeRange range;           // In which the bytes were sent.
    bool is_received = false;  // The other end has acknowledged bytes that the capture lacks.

    void serialize(auto& archive) { archive(range, is_received); }
  };

  // Returns the records that `payload` completes. It may be empty.
  std::vector<Record> add_segment(uint32_t sequence_number, ByteView payload, Timestamp now);
  // Takes an acknowledgement number from the other direction.
  void add_acknowledgement(uint32_t sequence_number, Timestamp now);

  // Reports the bytes that are in no record and are no longer expected. If `is_final`, none are expected.
  std::optional<Loss> take_loss(Timestamp now, bool is_final);
  // True if some bytes are known to have been sent, and are in neither a record nor a loss.
  bool is_incomplete() const { return is_started_ && (sent_end_ > base_ + 1 || !loss_.range.is_empty()); }
  // True if a later record can start before one that was returned.
  bool has_hole() const { return !consumed_.empty(); }
  // Each later record starts at this position or after it.
  int64_t get_base_position() const { return base_; }
  size_t get_buffered_size() const;

  void serialize(auto& archive) {
    archive(is_started_, base_, sent_end_, acknowledged_end_, consumed_, runs_, complete_time_, stall_time_,
            abandoned_begin_, abandoned_end_, abandoned_time_, loss_);
  }

 private:
  // Returns the position of `sequence_number`, and starts the stream there if this is the first.
  int64_t find_position(uint32_t sequence_number, Timestamp now);
  void add_bytes(int64_t position, ByteView bytes, std::vector<Record>& records);
  void scan_run(int64_t start, std::string run, std::vector<Record>& records);
  void consume_range(int64_t begin, int64_t end);
  void update_times(int64_t previous_base, bool was_incomplete, Timestamp now);
  void abandon_bytes(Timestamp now);
  bool lacks_acknowledged_bytes() const;
  void add_loss(const TimeRange& range, bool is_received);

  bool is_started_ = false;
  int64_t base_ = 0;      // Each earlier byte is in a record or was abandoned.
  int64_t sent_end_ = 0;  // It includes the position of a FIN.
  int64_t acknowledged_end_ = 0;
  std::map<int64_t, int64_t> consumed_;  // The end of each sequence of records after `base_`, by its start.
  std::map<int64_t, std::string> runs_;  // The other bytes after `base_`, by position.
  Timestamp complete_time_ = 0;          // The bytes from `base_` on were sent after this time.
  Timestamp stall_time_ = 0;             // Since when the stream waits for the record at `base_`.
  // Encloses the recently abandoned bytes.
  int64_t abandoned_begin_ = 0;
  int64_t abandoned_end_ = 0;
  Timestamp abandoned_time_ = 0;
  Loss loss_;
  size_t searched_size_ =
      0;  // Since `runs_` was empty. Each segment repeats the search of its run for a header.
};

}  // namespace callcap::tls
