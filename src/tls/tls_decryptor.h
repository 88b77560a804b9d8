#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/decryption_failure.h"
#include "base/observation.h"

namespace callcap {

struct TlsStatistics {
  uint64_t message_count = 0;
  uint64_t connection_count = 0;
  uint64_t session_count = 0;  // With secrets.
};

// Replaces the packets of SIP over TLS with derived packets that hold one message each. It precedes the
// engine, so no key is in an input of the engine, and it returns none. One thread uses it at a time.
class TlsDecryptor {
 public:
  // `ports` are those besides 5061. `derived_interface_index` is that of the derived packets. `hash_key`
  // seeds the keys of its tables.
  TlsDecryptor(std::vector<uint16_t> ports, uint16_t derived_interface_index, uint64_t hash_key);
  ~TlsDecryptor();

  // Takes whole lines of a key log.
  void add_keys(std::string_view lines);

  // These return observations in order of time, which are valid until the next of these calls and no longer
  // than `observations`. A record that cannot be decrypted is returned as a derived packet too, and is a
  // failure.
  std::span<Observation> decrypt_packets(std::span<const Observation> observations,
                                         std::span<const CaptureInterface> interfaces);
  // Call it about every 100 ms. It returns the messages whose key came late or whose end is missing.
  std::span<Observation> advance_time(Timestamp time);
  std::span<Observation> finish_input();

  // Returns at most one failure for each cause and pair of hosts.
  std::vector<DecryptionFailure> take_failures();
  TlsStatistics get_statistics() const;

  // Returns the state of the connections that changed since the previous call, or that of all.
  Bytes save_connections(bool saves_all);
  // Applies a result of save_connections, of a decryptor with the same `hash_key`. Returns false if it is
  // malformed.
  bool restore_connections(ByteView state);
  void clear_connections();
  // Keeps only what identifies the key of each connection, because an unknown part of its bytes is missing.
  void restart_streams(Timestamp now);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace callcap
