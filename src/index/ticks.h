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

inline Task<> sleep_until_tick(NodeContext& context, Tick tick) {
  // While cluster time is slewed, a timer can fire just before its tick.
  constexpr Duration kMinDelay = 10 * kMillisecond;
  const Timestamp earliest_time = context.clock.get_time() + kMinDelay;
  return sleep_for(context.loop, kMinDelay + tick.interval - (earliest_time - tick.phase) % tick.interval);
}

}  // namespace callcap
