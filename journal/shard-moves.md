# Sealing and availability across shard moves

## The late seal

One call in each of three full-size machine fault runs was sealed after 70.7, 78.8 and 151.7 s. In the third, a temporary log
showed that no sealer had ever evaluated its leg: the checker's lookup sealed it.

A node that lost a shard forgot its unsealed legs but kept their buffered rows. When a decommissioning returned the shard,
repair skipped those rows. Most legs were tracked again by the record of their end, but a leg that only a relay saw has none.
A unit test reproduces this. Looking for other untracked legs gave three more failing tests: legs with only some of their
records, a reuse that only a relay saw, and a leg without an end that the primary replica lacks.

| Option | Result |
|---|---|
| Drop the buffered rows with the shard | Needed, but it addresses only the first test |
| Also track a leg from its fragments, receipts and links, and let every replica check it 51 s after its last record | Chosen. All four tests pass, and the longest seal of the full-size run takes 58.3 s. It costs a hash lookup per fragment record, and checks of the idle legs of long calls |

## A failure during a move

A move replaced a replica at once, so the shard had no spare replica for the whole copy, which takes hours at full size.

| Option | Result |
|---|---|
| Replace, then copy | 2 of the 20 cases of `FailureDuringMoveTest` fail |
| Joint quorums of the old and new replicas | Not built. Publishers of release 0.1.0 would not obey them during an upgrade |
| Copy the tables, replace, then copy the unsealed rows | Chosen. All 20 pass. The last step takes seconds, and a lookup waits up to 4.5 s for it |

My first version of that test passed with either design, because its copy was shorter than a lookup's wait.

A node is replaced after 10 minutes only if every reachable index node has lost it. With the planner's own view, two nodes
that cannot reach each other would move each other's shards forever.

## A call whose media nodes are down

A live call and one that ended without a BYE then look the same. Sealing at the last media gave `sealed` for every long call
of a dead relay. Waiting gives a 4-hour timeout for the rare call without a BYE, as for any call without captured media. I chose
to wait if a running node would see the BYE.

## Not done

- A leg that only a partitioned node saw cannot be sealed, because no second machine can hold it.
- Narrow segments gain parity chunks but no data chunks. Block locations depend on the number of data chunks, so that would
  need a new segment format.
