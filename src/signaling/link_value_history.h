#pragma once

#include "protocol/expiring_map.h"
#include "signaling/leg.h"

namespace callcap::signaling {

// What a node's earlier calls show about whether a value that two legs share is unique or a constant.
class LinkValueHistory {
 public:
  struct FirstUse {
    LegId leg;
    Timestamp time = 0;
    uint64_t numbers_key = 0;

    void serialize(auto& archive) { archive(leg, time, numbers_key); }
  };

  // Notes that an initial INVITE has `key` at `use.time`.
  void add_use(uint64_t key, const FirstUse& use) {
    FirstUse& first_use = first_uses_.refresh_value(key, use.time);
    if (first_use.time == 0) first_use = use;
    first_uses_.expire_values(use.time);
  }
  // Returns null unless an INVITE has had `key` recently.
  const FirstUse* find_first_use(uint64_t key) const { return first_uses_.find_value(key); }

  // Notes that `key`, a shared value, has linked two legs.
  void add_link(const LinkKey& key) {
    if (std::ranges::count(first_links_, key.rule, &LinkKey::rule) == 0) first_links_.push_back(key);
  }
  // True if another value with the rule of `key` has linked two legs, so that this node runs a B2BUA that
  // copies varying values.
  bool has_other_link(const LinkKey& key) const {
    const auto link = std::ranges::find(first_links_, key.rule, &LinkKey::rule);
    return link != first_links_.end() && link->key != key.key;
  }

  void serialize(auto& archive) { archive(first_uses_, first_links_); }

 private:
  // Each use of a constant renews its entry, so unique values are evicted first.
  ExpiringMap<FirstUse> first_uses_{24 * kHour, 16'384};
  std::vector<LinkKey> first_links_;  // One for each rule.
};

}  // namespace callcap::signaling
