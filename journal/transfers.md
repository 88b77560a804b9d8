# Transfers that no single node sees

## Problem

proxy2 has a dialog, and only proxy7 sees the INVITE whose `Replaces` header names it. proxy7 asked, and proxy2 published the link. That left two silent losses:

- If proxy2 was destroyed while proxy7 was cut off, nobody answered, and the legs stayed two calls for good.
- While proxy7 was cut off, the call was sealed with a confirmed end and without a gap, although it had a captured REFER.

## The link

| Option | Verdict |
|---|---|
| The mirror of proxy2 answers questions from its replay | It would keep an engine for 4 hours, and fail with the mirror |
| proxy7 reads the dialog's records from the index | A sniffer may not read rows, and the link would follow its coverage: for some seconds, the call would have neither the leg nor a gap |
| proxy7 publishes the header's hashes in the rows of both legs, and the index compares them with the dialog's tags and end | **Chosen.** It needs no other sniffer, has no time limit, and precedes proxy7's coverage. It costs four small records for each such INVITE |

The records are RELATED links, so an index of release 0.4.0 joins nothing by them. The question remains, because it also carries the admission and the root to proxy7.
The answer from the list of removed legs is deleted. The index knows only the end of the whole leg on each node, so it also links a header that names a failed fork outside the cluster while its call continues.

## The gap

| Option | Verdict |
|---|---|
| A gap for each REFER without a following leg | Every transfer to a party outside the cluster would have one, with all sniffers running |
| Only a possible gap, as before | It names proxy7, but not the relay that has the leg's media, and the end counts as confirmed |
| A gap on all nodes and an unconfirmed end, if any sniffer missed signaling between that REFER and the call's end | **Chosen.** Only these calls read the coverage of all sniffers when they are sealed |

The mark is in the row of the dialog that the `Refer-To` header names, which in an attended transfer is not that of the REFER.
A blind transfer whose INVITE the node relates to its REFER needs no gap. An INVITE with `Replaces` and no REFER, as in a call pickup, is named by no captured message, and stays a possible gap.
