#include "index/logged_copies.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "index/row.h"

namespace callcap {
namespace {

// Encrypts or decrypts the key of `copy`. Its location makes the key stream unique.
pb::BlockLocation apply_key_stream(pb::BlockLocation copy, const std::string& original_key) {
  const std::string label = fmt::format("kept copy {}", fmt::join(get_block_id(copy), " "));
  std::array<uint8_t, EVP_MAX_MD_SIZE> stream{};
  CALLCAP_CHECK(HMAC(EVP_sha512(), original_key.data(), original_key.size(), as_bytes(label).data(),
                     label.size(), stream.data(), nullptr));
  std::string& key = *copy.mutable_key();
  key.resize(std::min(key.size(), stream.size()));
  std::ranges::transform(key, stream, key.begin(), std::bit_xor());
  return copy;
}

std::string serialize_without_location(pb::Record record) {
  record.mutable_fragment()->clear_location();
  record.mutable_fragment()->clear_is_kept();
  return record.SerializeAsString();
}

}  // namespace

pb::KeptBlockList list_block_copies(std::span<const pb::Record> originals,
                                    std::span<const pb::Record> copies) {
  // After a recovery, two blocks can have equal fragments. The copies are in the order of their originals.
  using Locations = std::vector<const pb::BlockLocation*>;
  std::map<std::string, std::pair<Locations, Locations>> locations_by_fragment;
  for (const pb::Record& record : originals) {
    if (!record.fragment().is_kept())
      locations_by_fragment[serialize_without_location(record)].first.push_back(
          &record.fragment().location());
  }
  for (const pb::Record& record : copies)
    locations_by_fragment[serialize_without_location(record)].second.push_back(&record.fragment().location());
  std::map<BlockId, std::pair<const pb::BlockLocation*, const pb::BlockLocation*>> pairs;
  for (const auto& [fragment, locations] : locations_by_fragment) {
    if (locations.first.size() != locations.second.size()) continue;
    for (size_t index = 0; index < locations.first.size(); ++index)
      pairs.try_emplace(get_block_id(*locations.first[index]), locations.first[index],
                        locations.second[index]);
  }
  pb::KeptBlockList list;
  for (const auto& [id, pair] : pairs) {
    const pb::BlockLocation& original = *pair.first;
    if (original.key().empty()) continue;
    pb::KeptBlockList::Block& block = *list.add_blocks();
    block.mutable_original()->set_segment_id(original.segment_id());
    block.mutable_original()->set_stripe_offset(original.stripe_offset());
    block.mutable_original()->set_offset(original.offset());
    *block.mutable_copy() = apply_key_stream(*pair.second, original.key());
    block.mutable_copy()->clear_successor();
  }
  return list;
}

LoggedCopies::LoggedCopies(const pb::DeletionLogPage& page) {
  for (const pb::DeletionLogEntry& entry : page.entries()) {
    for (const auto list = parse_message<pb::KeptBlockList>(entry.kept_blocks());
         const auto& block : list.blocks()) {
      pb::BlockLocation& copy =
          copies_.try_emplace(get_block_id(block.original()), block.copy()).first->second;
      if (block.copy().content() <= copy.content()) copy = block.copy();
    }
  }
}

std::optional<pb::BlockLocation> LoggedCopies::find_copy(const pb::BlockLocation& original) const {
  if (const auto copy = copies_.find(get_block_id(original)); copy != copies_.end())
    return apply_key_stream(copy->second, original.key());
  return original.has_successor() ? find_copy(original.successor()) : std::nullopt;
}

}  // namespace callcap
