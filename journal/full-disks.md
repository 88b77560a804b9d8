# Recovery from full disks

## Problem

A log is removed once the stores and the index have written its output. If logs take the space that these need, nothing is
ever removed. With 400 MiB disks, an index outage of 160 s left all six disks full, and lookups unavailable 260 s after its
end. A retention that did not fit gave the same state without any fault.

## Steps

| Change | Result |
|---|---|
| Logs get a share of the free space, and mirrors remove their oldest files | Every disk kept 50 MiB free through the outage, and everything was published 20 s after it. With a retention that did not fit, the cluster still never recovered |
| Writers leave out full holders until they report space, and holders count appends between two measurements | Each retry had opened a segment on the same full holders: 51,761 catalog entries, whose pieces took all space that expiry freed. With 160 MiB disks, the backlog still did not shrink |
| A stripe is at most 1/1024 of the smallest disk, and one fragment at a time is retried | The backlog was published within 60 s of the first expiry with 400 MiB disks, and within 120 s with 160 MiB disks |

One limit for all mirrored logs was a mistake. A third of the available space did not hold two healthy logs on these disks,
and mirrors were replaced 227 times in six minutes. A log that is published on time now gets the larger share of a local log.

## What remains

Shedding starts at 1/16 free and stripes are refused at 1/32. On these disks that difference holds 12 s of traffic, so calls
in progress are sealed with gaps, and some of their packets are lost. The local log and the mirrored logs measure the free
space separately every 5 s, so together they can still briefly fill such a disk.

A simulation with every disk full for a day took 15 minutes, which looked like a busy loop. It is none: ten nodes need 29 CPU seconds for
one simulated hour and 134 for four, or 0.09% of a core each, and no product function has over 8% of the profile with its callees.
