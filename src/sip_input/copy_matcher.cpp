#include "sip_input/copy_matcher.h"

#include <algorithm>

#include "sip_input/tls_record_reader.h"

namespace callcap {
namespace {

// By how much a record of CBC with SHA-384 exceeds the smallest possible one.
constexpr uint32_t kMaxSizeError = 64;
constexpr ptrdiff_t kMaxSearchCount = 64;

using Item = CopyMatcher::Item;
using Kind = CopyMatcher::Kind;

// Subtracts the common bytes from `item` and from `items`, which have the other kind. Returns true if no
// message remains in `item`. The latest are matched first, so that one without a counterpart ages despite
// further traffic.
bool match_item(Item& item, std::vector<Item>& items) {
  const auto is_same_message = [&](const Item& other) {
    return (item.kind == Kind::kRecord ? item.size - other.size : other.size - item.size) <= kMaxSizeError;
  };
  const auto search_end = items.rbegin() + std::min(std::ssize(items), kMaxSearchCount);
  if (const auto match = std::find_if(items.rbegin(), search_end, is_same_message); match != search_end) {
    items.erase(std::prev(match.base()));
    item.size = 0;
  }
  // A record can hold several messages, and a message can span several records.
  while (item.size > 0 && !items.empty()) {
    Item& other = items.back();
    const uint32_t common_size = std::min(item.size, other.size);
    item.size -= common_size;
    other.size -= common_size;
    if (other.size < (other.kind == Kind::kRecord ? kMinSipMessageSize : 1)) items.pop_back();
  }
  return item.size < kMinSipMessageSize;
}

}  // namespace

bool CopyMatcher::add_item(Item item, bool can_wait) {
  const std::array key = {item.hosts.source, item.hosts.destination};
  std::vector<Item>& items = items_[key];
  const bool is_matched = !items.empty() && items.front().kind != item.kind && match_item(item, items);
  if (!is_matched && can_wait) items.push_back(item);
  if (items.empty()) items_.erase(key);
  return is_matched;
}

std::vector<CopyMatcher::Item> CopyMatcher::take_items_before(Timestamp time) {
  std::vector<Item> expired;
  for (auto entry = items_.begin(); entry != items_.end();) {
    std::vector<Item>& items = entry->second;
    const auto end = std::ranges::lower_bound(items, time, {}, &Item::time);
    std::copy_if(items.begin(), end, std::back_inserter(expired),
                 [](const Item& item) { return item.size >= kMinSipMessageSize; });
    items.erase(items.begin(), end);
    entry = items.empty() ? items_.erase(entry) : std::next(entry);
  }
  return expired;
}

}  // namespace callcap
