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
    uint64_t caller_key = 0;

    void serialize(auto& archive) { archive(leg, time, caller_key); }
  };

  // Notes that an initial INVITE has `key` at `use.time`.
  void add_use(const LinkKey& key, const FirstUse& use) {
    if (std::ranges::count(first_values_, key.rule, &LinkKey::rule) == 0) first_values_.push_back(key);
    FirstUse& first_use = first_uses_.refresh_value(key.key, use.time);
    if (first_use.time == 0) first_use = use;
    first_uses_.expire_values(use.time);
  }
  // Returns null unless an INVITE has had `key` recently.
  const FirstUse* find_first_use(uint64_t key) const { return first_uses_.find_value(key); }

  // True if an earlier INVITE had another value with the rule of `key`.
  bool has_other_value(const LinkKey& key) const {
    const auto value = std::ranges::find(first_values_, key.rule, &LinkKey::rule);
    return value != first_values_.end() && value->key != key.key;
  }

  void serialize(auto& archive) { archive(first_uses_, first_values_); }

 private:
  // Each use of a constant renews its entry, so unique values are evicted first.
  ExpiringMap<FirstUse> first_uses_{24 * kHour, 16'384};
  std::vector<LinkKey> first_values_;  // One for each rule.
};

}  // namespace callcap::signaling
