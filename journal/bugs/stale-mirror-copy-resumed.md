# A relay in a large cluster resumed from a stale mirror copy

**Found by** the fleet tester, a model. On 79 nodes, 7 of 12 relays that restarted on empty disks after a partition continued from
their state of 26 s earlier: 14,156 observations were in no gap, and 464 packets were in other calls' dumps.

**Cause.** After a partition, the mirror is whichever candidate answers first, and the previous mirror keeps its copy. The restart
asked only the first 16 candidates, and ignored those after the third that did not answer.

**Fix.** The restart asks every candidate, and the newest copy counts only with evidence that it is the last state:

- The rings continue it. This needs no further answer, so it works beside dead store nodes.
- With new rings, every candidate has answered, and no mirror has heard of a later batch. An owner's answer to a mirror's probe
  now has the end of its log.
- The local log ends together with it, and the first three candidates have answered.

A download stays in memory until it is accepted. Otherwise a stale copy would be the next process's "local log", and confirm itself.

Requiring every answer in all cases was rejected: one dead store node would cost every rebooting sniffer its calls.

**Test.** `MirrorTailTest`, with 20 candidates.

**Cost.** One query per candidate at a start whose rings do not continue the local log. A machine that is replaced while a store
node of another failure domain is down starts without state, so its calls in progress have gaps.

**An old disk that matches a stale copy.** With a reboot and a current mirror that is down, that state is resumed. A call whose binding only the lost state had
then lost its packets without a gap, because its receipt was published (`OldDiskThatAStaleCopyMatchesLosesNoPacketSilently`). More answers cannot exclude
it: a sniffer can also run without any mirror. Each peer update names the previous one, so the engine now notices the missing updates, and its coverage stops counting for earlier calls.

**Not covered.** The time until that peer reaches the node, and a peer that has lost its own state too.
