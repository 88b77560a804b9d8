# Audits by digest

## Problem

Each audit read a node's share of the catalog and asked every holder about every chunk. Each restart made all nodes do so: 3.1 GB for
285,000 segments on 66 nodes, or 10.9 kB per segment. A scan could not name its last key, so most of each page was discarded. At 400
nodes audits were 200 s apart, and the "urgent" repair after 15 s waited for two of them.

## Options

| Option | Why not |
|---|---|
| Ask only the restarted node, and still scan the catalog | The scan is a sixth of the bytes, by calculation |
| 64 auditors, one per index shard | Each one's share grows with the fleet |
| A digest that the auditor computes from the catalog | After a start, a holder knows only upper bounds of its sizes. Rounding both sides to pages would hide damage in a small last piece |
| A copy of each holder's reports in the auditor | 16 MB per node, and a second state to keep right |

The auditor keeps its entries, and per holder and bucket the last digest whose listing it has verified against them. The holder lists the
buckets that differ. A changed entry clears its holders' digests.

The cache only selects segments. Before any action, the entry is read again and all holders are asked, so a stale cache can delay a repair
but cannot cause a wrong one. Open and permanent segments, and those with copies, always take that path. Writers announce new
segments, or a holder that restarts empty would look complete until the next periodic audit.

## Result

`churn_simulation 66 2000`: a restart adds 133 kB, which is 0.6% of the 21.8 MB that the figure above gives for as many segments. Most is the
restarted node's own shard, so the share falls with the node count, to 0.2% at 400 by calculation.

What remains without restarts is the scan, at four entries per second and node. Only it finds an entry that a restore of the index has changed. Digests
from the index would remove it.

A node's successor in the ring of auditors is probed every 10 s, and its failure is reported to all auditors. With 300 nodes, a segment without parity
is then repaired within 100 s.

One audit takes reports for at most 256 degraded segments, those with the least parity. Without that limit, the loss of a storage server would make each
auditor ask about 190,000 segments every 20 s, to repair 40.
