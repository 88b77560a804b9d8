#pragma once

#include "cluster/node_context.h"

// Periodic work starts at the same cluster time on all nodes. A replica then handles the requests of all its
// clients with one wakeup and one sync, while its caches are warm.
namespace callcap {

struct Tick {
  Duration interval = 0;
  Duration phase = 0;
};

inline constexpr Tick kPublisherTick{kSecond, 0};
// The requests of kPublisherTick have arrived by then.
inline constexpr Tick kReplicaTick{kSecond, 20 * kMillisecond};
// A replica stores due rows, and a tick later it compares them with those that its peers have stored.
inline constexpr Tick kMaintenanceTick{5 * kSecond, 3 * kSecond + kReplicaTick.phase};
inline constexpr Tick kRepairTick{5 * kSecond, 4 * kSecond + kReplicaTick.phase};

inline Timestamp get_next_tick_time(Timestamp now, Tick tick) {
  // While cluster time is slewed, a timer can fire just before its tick.
  const Timestamp earliest_time = now + 10 * kMillisecond;
  return earliest_time + tick.interval - (earliest_time - tick.phase) % tick.interval;
}

inline Task<> sleep_until_tick(NodeContext& context, Tick tick) {
  const Timestamp now = context.clock.get_time();
  return sleep_for(context.loop, get_next_tick_time(now, tick) - now);
}

}  // namespace callcap
