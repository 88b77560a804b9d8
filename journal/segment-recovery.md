# The size of a segment whose writer failed

## Problem

A catalog update per stripe would put the index on the path of every acknowledgement, so the catalog learns a segment's
size only when the writer closes it. Repair needs that size also when the writer died.

## What failed

The first rule took the k-th largest valid size that the holders reported. It passed every test with up to two faults.
`StoreRepairTest.ConvergesAfterRandomFaults` loses one disk while two other nodes have temporary faults, and with it
333 of 1,500 seeds lost acknowledged data. A holder with a temporary read error reported size 0, as did the empty disk.
The auditor recorded too small a size, and repair replaced complete chunks with shorter ones. Three simultaneous faults
may make data unavailable, but temporary ones must not destroy it.

## The rule

- A read error makes a chunk's size unknown, like an unreachable holder.
- The last stripe is omitted only if the unknown chunks could not complete it, or if two non-empty chunks end exactly
  before it.
- Otherwise the segment stays open and unrepaired until the holders return or are decommissioned.

With this rule all 1,500 seeds keep their data and return to full redundancy. The committed test runs the first 40.
