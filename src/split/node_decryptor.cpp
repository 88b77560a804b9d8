#include "split/node_decryptor.h"

#include <fmt/core.h>

#include "protocol/derived_packet.h"
#include "split/split.h"

namespace callcap {
namespace {

// No interface of the input has this index.
constexpr uint16_t kDerivedIndex = UINT16_MAX;

}  // namespace

NodeDecryptor::NodeDecryptor(Engine& engine, std::vector<uint16_t> ports, std::string_view keys)
    : engine_(engine),
      decryptor_(std::move(ports), kDerivedIndex, kSplitHashKey),
      derived_interface_index_(engine.add_interface({std::string(kDecryptedInterfaceName), kLinkTypeRawIp})) {
  decryptor_.add_keys(keys);
}

void NodeDecryptor::add_packets(std::span<const Observation> packets,
                                std::span<const CaptureInterface> interfaces) {
  while (interface_indexes_.size() < interfaces.size())
    interface_indexes_.push_back(engine_.add_interface(interfaces[interface_indexes_.size()]));
  pass_output(decryptor_.decrypt_packets(packets, interfaces));
}

void NodeDecryptor::pass_output(std::span<Observation> observations) {
  for (Observation& observation : observations) {
    uint16_t& index = observation.interface_index;
    index = index == kDerivedIndex ? derived_interface_index_ : interface_indexes_[index];
  }
  engine_.add_observations(observations);
  for (const DecryptionFailure& failure : decryptor_.take_failures()) {
    engine_.add_decryption_failure(failure);
    first_failures_.try_emplace(failure.cause, failure);
  }
}

std::vector<std::string> NodeDecryptor::list_warnings() const {
  std::vector<std::string> warnings;
  for (const auto& [cause, failure] : first_failures_) {
    warnings.push_back(fmt::format("{}, first between {} and {} at {}",
                                   kDecryptionFailureTexts[static_cast<size_t>(cause)].description,
                                   format_ip_address(failure.hosts[0]), format_ip_address(failure.hosts[1]),
                                   format_time(failure.range.start)));
  }
  return warnings;
}

}  // namespace callcap
