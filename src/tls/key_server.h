#pragma once

#include <set>

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "tls/key_log_reader.h"
#include "tls/key_server_address.h"

namespace callcap {

// Serves the key logs of one machine to the sniffers that see its traffic on a mirror port. Used on the event
// loop only.
class KeyServer {
 public:
  // `reader_names` are the names in the certificates of the sniffers. `loop` must outlive the object.
  KeyServer(EventLoop& loop, std::vector<std::filesystem::path> key_logs,
            const std::set<std::string>& reader_names);

  void start_serving(Network& network);

 private:
  struct Reader {
    uint64_t cursor = 0;  // In the latest response. Any other makes the files start again.
    std::vector<KeyLogReader> files;
  };

  Task<StatusOr<Message>> serve_keys(Message request);

  EventLoop& loop_;
  const std::vector<std::filesystem::path> key_logs_;
  std::map<std::string, Reader> readers_;
};

// Follows the key logs of one KeyServer.
class KeyClient {
 public:
  struct Keys {
    std::string lines;
    bool has_more = false;
    Status file_status;  // Of a key log that the server cannot read.
  };

  explicit KeyClient(KeyServerAddress address) : address_(std::move(address)) {}

  // Returns the next lines, or none after about a second. The first call does not wait. Lines can be repeated
  // after an error.
  Task<StatusOr<Keys>> fetch_keys(Network& network);

 private:
  KeyServerAddress address_;
  uint64_t cursor_ = 0;
};

}  // namespace callcap
