#pragma once

#include "cluster/catalog.h"

// Catalog entries whose values are protobuf messages.
namespace callcap {

template <typename Message>
StatusOr<Message> parse_catalog_message(const CatalogEntry& entry) {
  if (Message message; message.ParseFromString(entry.value)) return message;
  return absl::DataLossError("malformed " + entry.key);
}

// Returns all entries with `prefix`, in key order.
template <typename Message>
Task<StatusOr<std::vector<Message>>> read_catalog_messages(Catalog& catalog, std::string prefix) {
  constexpr size_t kPageSize = 4096;
  std::vector<Message> messages;
  for (std::string cursor;;) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await catalog.scan_entries(prefix, cursor, kPageSize));
    for (const CatalogEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(messages.emplace_back(), parse_catalog_message<Message>(entry));
    }
    if (entries.size() < kPageSize) co_return messages;
    cursor = entries.back().key;
  }
}

}  // namespace callcap
