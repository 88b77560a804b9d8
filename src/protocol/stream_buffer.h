#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/stream_framing.h"

// Reassembly of the messages in one direction of a TCP connection or SCTP association.
namespace callcap {

inline constexpr size_t kMaxStreamMessageSize = 256 << 10;

// The positions [begin, end) of a stream, which the buffer has consumed: bytes for TCP and chunks for SCTP.
struct StreamRegion {
  // A kContinuation is a further part of the message of the preceding region.
  enum class Kind : uint8_t { kMessage, kIncompleteMessage, kContinuation, kKeepAlive, kUnknown, kUnscanned };

  Kind kind = Kind::kUnknown;
  int64_t begin = 0;
  int64_t end = 0;
  std::string payload;
};

// Searches each contiguous run of bytes for messages by itself. A lost segment therefore delays only the
// messages in it, and a connection can be joined anywhere. Each segment adds to a budget of bytes to
// scan, which keeps the time linear in the input. The bytes beyond the budget are kUnscanned.
class TcpBuffer {
 public:
  // `bytes` may overlap buffered bytes, but not consumed ones.
  void add_bytes(int64_t position, std::string_view bytes, std::vector<StreamRegion>& regions);
  // Moves the buffered bytes after `position` back by `count`, because that many positions have no bytes.
  void remove_positions(int64_t position, int64_t count);
  // Returns the position of the first buffered byte, or INT64_MAX.
  int64_t get_first_position() const { return runs_.empty() ? INT64_MAX : runs_.begin()->first; }
  // Consumes everything that starts before `position`, complete or not.
  void flush_before(int64_t position, std::vector<StreamRegion>& regions);

  void serialize(auto& archive) { archive(runs_, last_region_end_, scan_budget_); }

 private:
  struct Run {
    std::string bytes;
    std::vector<int64_t> segment_starts;  // Ascending.

    void serialize(auto& archive) { archive(bytes, segment_starts); }
  };

  StreamFrame read_frame(std::string_view input);
  // Returns the offset of the first SIP message that starts inside a line of `input` before `end`, or `end`.
  size_t find_inner_message(std::string_view input, size_t end);
  void scan_run(int64_t start, const Run& run, int64_t flush_position, std::vector<StreamRegion>& regions);
  void keep_bytes(int64_t start, const Run& run, size_t begin_offset, size_t end_offset);

  std::map<int64_t, Run> runs_;  // By position. They do not overlap.
  int64_t last_region_end_ = INT64_MIN;
  size_t scan_budget_ = 0;
};

struct SctpChunk {
  size_t offset = 0;  // In the packet's payload.
  size_t size = 0;    // With header and padding.
  bool is_data = false;
  bool is_first = false;  // Of its message.
  bool is_last = false;
  uint32_t sequence_number = 0;
  ByteView data;
  bool starts_association = false;     // INIT or INIT ACK.
  std::optional<uint64_t> message_id;  // Only in I-DATA (RFC 8260). Unique among all streams.
  uint32_t fragment_index = 0;         // In the message with `message_id`.
};

// `payload` follows the common header.
std::vector<SctpChunk> parse_sctp_chunks(ByteView payload);

class SctpBuffer {
 public:
  void add_chunk(int64_t position, const SctpChunk& chunk, std::vector<StreamRegion>& regions);
  void flush_before(int64_t position, std::vector<StreamRegion>& regions);

  void serialize(auto& archive) { archive(runs_, interleaved_); }

 private:
  // Consecutive chunks of one message.
  struct Run {
    int64_t end = 0;
    bool has_first = false;
    bool has_last = false;
    std::string bytes;

    void serialize(auto& archive) { archive(end, has_first, has_last, bytes); }
  };

  struct InterleavedChunk {
    int64_t position = 0;
    bool is_last = false;
    std::string bytes;

    void serialize(auto& archive) { archive(position, is_last, bytes); }
  };
  using InterleavedMessage = std::map<uint32_t, InterleavedChunk>;  // By fragment index.

  void add_interleaved_chunk(int64_t position, const SctpChunk& chunk, std::vector<StreamRegion>& regions);
  static bool is_complete(const InterleavedMessage& message);
  static void append_regions(const InterleavedMessage& message, std::vector<StreamRegion>& regions);
  bool merge_with_next(std::map<int64_t, Run>::iterator entry);

  std::map<int64_t, Run> runs_;
  std::map<uint64_t, InterleavedMessage> interleaved_;  // By message id. None is empty.
};

}  // namespace callcap
