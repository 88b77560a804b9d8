# Ordering coverage behind records

## Problem

Coverage tells a sealer that a node has published everything up to some time. If a sealer sees the coverage but not an
earlier record, such as a link to a child leg, it seals with a silent loss.

## Options

These were compared by reasoning. Only the second was built.

1. Coverage travels in order inside each replica's cursor, and is valid only on that replica and for its shards. This
   breaks when a publisher drops batches for a slow replica, and when a read writes coverage back. Each needs a protocol
   to hold coverage until a repair, and coverage is stored once per shard.
2. The publisher releases coverage only when all earlier records are on a quorum. It is then true wherever it is found,
   so it is an ordinary row that is merged, written back and repaired like any other. The reader must read coverage before
   rows, which makes a lookup read the rows twice. A lagging shard is excluded by a bit mask in the entry.

The second costs one more round trip per slice. On a live cluster with 1,000 concurrent calls, and one index node erased
during the run, the seal delay had a median of 45.8 s and a maximum of 50.0 s, with the generator up to 5.6 s late.

## What the fault tests found

- A replica that returned from a partition became the sealer of its shards again, but lacked the unsealed rows that
  publishers had dropped for it. Its peers waited 5 minutes. This failed 5 of 12 seeds. Now the peers take over 51 s
  after the end, and a reconnected replica compares unsealed rows.
- A proxy that keeps its state across a power loss, but misses a final response, holds the leg open. Its open state now
  counts only up to its next signaling outage.
- A node that missed a BYE took a retransmission, 32 s later, for the end.

## Limit

A call with no BYE whose only media node is down cannot be told from one in progress. It stays open until the 4-hour
timeout while its proxy is up.
