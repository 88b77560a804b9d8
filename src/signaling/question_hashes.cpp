#include "signaling/question_hashes.h"

#include "protocol/sip.h"
#include "records/conversions.h"

namespace callcap::signaling {
namespace {

constexpr int kHashCount = 5;
using Hashes = std::array<uint64_t, kHashCount>;

}  // namespace

DialogHashes hash_dialog(const TrackerState& state, std::string_view header_value) {
  // Target-Dialog has other names for the tags.
  const std::string_view from_tag =
      std::max(find_sip_parameter(header_value, "from-tag"), find_sip_parameter(header_value, "local-tag"));
  const std::string_view to_tag =
      std::max(find_sip_parameter(header_value, "to-tag"), find_sip_parameter(header_value, "remote-tag"));
  const std::string_view call_id = remove_sip_parameters(header_value);
  return {state.make_id(call_id, from_tag), state.make_id(call_id, to_tag), state.make_token_key(from_tag),
          state.make_token_key(to_tag)};
}

ReturnedInviteHashes hash_returned_invite(const TrackerState& state, const pb::ReturnedInvite& invite) {
  return {state.make_key(decode_endpoint(invite.source()).address), state.make_key(invite.from_suffix()),
          state.make_key(invite.to_suffix()), state.make_key(invite.from_suffix(), invite.to_suffix()),
          invite.from_suffix().find_first_of("123456789") != std::string::npos};
}

void add_question_hashes(const TrackerState& state, pb::SignalingItem& item) {
  const auto set_hashes = [&](const Hashes& hashes) {
    item.mutable_link_keys()->Assign(hashes.begin(), hashes.end());
  };
  if (item.has_replacing_leg()) {
    const DialogHashes dialog = hash_dialog(state, item.replaced_dialog());
    set_hashes({dialog.from_id.call_id_hash, dialog.from_id.tag_hash, dialog.to_id.tag_hash,
                dialog.from_tag_key, dialog.to_tag_key});
  } else if (item.has_returned_invite()) {
    const ReturnedInviteHashes invite = hash_returned_invite(state, item.returned_invite());
    set_hashes({invite.source_key, invite.caller_key, invite.callee_key, invite.numbers_key,
                uint64_t{invite.has_caller_number}});
  }
}

DialogHashes read_dialog_hashes(const TrackerState& state, const pb::SignalingItem& item) {
  const auto& keys = item.link_keys();
  if (keys.size() != kHashCount) return hash_dialog(state, item.replaced_dialog());
  return {{keys[0], keys[1]}, {keys[0], keys[2]}, keys[3], keys[4]};
}

ReturnedInviteHashes read_returned_invite_hashes(const TrackerState& state, const pb::SignalingItem& item) {
  const auto& keys = item.link_keys();
  if (keys.size() != kHashCount) return hash_returned_invite(state, item.returned_invite());
  return {keys[0], keys[1], keys[2], keys[3], keys[4] != 0};
}

}  // namespace callcap::signaling
