#pragma once

#include "base/leg_id.h"
#include "protocol/expiring_map.h"

namespace callcap::linking {

// What a node's earlier calls show about the values that legs share, and about the hosts that send them.
class LinkHistory {
 public:
  struct FirstUse {
    LegId leg;
    Timestamp time = 0;
    uint64_t caller_key = 0;

    void serialize(auto& archive) { archive(leg, time, caller_key); }
  };

  // Notes that an initial INVITE has the value with `key` at `use.time`.
  void add_use(uint64_t key, const FirstUse& use) {
    FirstUse& first_use = first_uses_.refresh_value(key, use.time);
    if (first_use.time == 0) first_use = use;
    first_uses_.expire_values(use.time);
  }
  // Returns null unless an INVITE has had the value recently.
  const FirstUse* find_first_use(uint64_t key) const { return first_uses_.find_value(key); }

  // Notes that only their media linked two legs of `host`.
  void add_unlinking_host(uint64_t host, Timestamp now) {
    unlinking_hosts_.refresh_value(host, now);
    unlinking_hosts_.expire_values(now);
  }
  // True if `host` is known as a B2BUA whose INVITEs can lack a link.
  bool is_unlinking_host(uint64_t host) const { return unlinking_hosts_.find_value(host) != nullptr; }

  // When a host last received an initial INVITE, and last sent one that is linked to no other.
  struct HostActivity {
    Timestamp received_time = 0;
    Timestamp originated_time = 0;

    void serialize(auto& archive) { archive(received_time, originated_time); }
  };

  HostActivity& update_host_activity(uint64_t host, Timestamp now) {
    host_activities_.expire_values(now);
    return host_activities_.refresh_value(host, now);
  }
  HostActivity get_host_activity(uint64_t host) const {
    const HostActivity* activity = host_activities_.find_value(host);
    return activity ? *activity : HostActivity();
  }

  // Returns true at most once per hour.
  bool admit_warning(Timestamp now) {
    if (now < next_warning_time_) return false;
    next_warning_time_ = now + kHour;
    return true;
  }

  void serialize(auto& archive) { archive(first_uses_, unlinking_hosts_, host_activities_); }

 private:
  // Each use of a constant renews its entry, so unique values are evicted first.
  ExpiringMap<FirstUse> first_uses_{24 * kHour, 16'384};
  ExpiringMap<bool> unlinking_hosts_{24 * kHour, 4096};
  ExpiringMap<HostActivity> host_activities_{24 * kHour, 65'536};
  Timestamp next_warning_time_ = 0;
};

}  // namespace callcap::linking
