#include "correlate/engine_state.h"

#include "attribution/binding_match.h"
#include "records/conversions.h"

namespace callcap {

const std::string* EngineState::find_remote_owner(const IpAddress& address, Timestamp time) const {
  const AddressOwner* owner = topology->find_owner(address, time, AddressOwner::Basis::kSendsMedia);
  if (!owner) {
    const Topology::Owners owners =
        topology->list_owners(address, {time - kMaxReleaseError, time}, AddressOwner::Basis::kSendsMedia);
    if (!owners.empty())
      owner = std::ranges::max(owners, {}, [](const AddressOwner* other) { return other->range.end; });
  }
  return owner && owner->node != options.node ? &owner->node : nullptr;
}

pb::Record& EngineState::add_record(const LegId& leg, Timestamp time) {
  return output.records.emplace_back(make_record(leg, options.node, time));
}

pb::GapRecord& EngineState::add_gap(const LegId& leg, const TimeRange& range, std::string_view reason,
                                    std::string message) {
  pb::GapRecord& gap = *add_record(leg, range.start).mutable_gap();
  *gap.mutable_range() = to_proto(range);
  gap.set_reason(std::string(reason));
  gap.set_message(std::move(message));
  return gap;
}

pb::PeerUpdate& EngineState::open_peer_update(const std::string& destination, Timestamp send_time) {
  const auto [entry, is_new] = peer_updates.try_emplace(destination);
  AddressedPeerUpdate& addressed = entry->second;
  if (is_new) addressed.destination = destination;
  if (is_new || send_time < addressed.send_time) addressed.send_time = send_time;
  return addressed.update;
}

void EngineState::add_media_item(const std::string& destination, const pb::MediaItem& item,
                                 Timestamp send_time) {
  item.SerializeToString(open_peer_update(destination, send_time).add_media());
}

std::string format_addresses(const StreamKey& key) {
  return format_endpoint(key.source) + " to " + format_endpoint(key.destination);
}

}  // namespace callcap
