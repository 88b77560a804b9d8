#pragma once

#include <map>

#include "correlate/engine.h"
#include "tls/tls_decryptor.h"

namespace callcap {

// Passes the packets of one node to its engine, with SIP over TLS in plain text.
class NodeDecryptor {
 public:
  // `engine` must outlive the object. See TlsDecryptor for `ports` and `keys`.
  NodeDecryptor(Engine& engine, std::vector<uint16_t> ports, std::string_view keys);

  // `interfaces` only grows.
  void add_packets(std::span<const Observation> packets, std::span<const CaptureInterface> interfaces);
  // Call it after Engine::advance_time.
  void advance_time(Timestamp time) { pass_output(decryptor_.advance_time(time)); }
  void finish_input() { pass_output(decryptor_.finish_input()); }

  // Returns one text for each cause of a failure.
  std::vector<std::string> list_warnings() const;

 private:
  void pass_output(std::span<Observation> observations);

  Engine& engine_;
  TlsDecryptor decryptor_;
  const uint16_t derived_interface_index_;   // In the engine.
  std::vector<uint16_t> interface_indexes_;  // The engine's index for each of the input's.
  std::map<DecryptionFailure::Cause, DecryptionFailure> first_failures_;
};

}  // namespace callcap
