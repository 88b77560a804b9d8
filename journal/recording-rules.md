# Recording rules

## Problem

A rule matches SIP, but a relay has none: it learns of a call from bindings and relay control. A sniffer that is cut off must neither store what a new rule excludes,
nor lose audio in a cluster that has no rule at all. Its mirror must reach the same decision from the log.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Decide at the encoder, where a call's fragments meet | They do not always meet: a slice without RTP, a failover and a backlog each go to another node |
| Each sniffer asks the index for each call | 12,000 lookups per second and node of a call, and sniffers may not read rows |
| The SIP node decides, and bindings carry the decision | A node with stale rules has to guess. Dropping payloads then costs audio in every partition, also without rules |
| Always carry numbers, addresses and headers with the call | It adds items and memory to every call of every cluster |
| **Carry only the facts that a rule may match, or all facts while the rules are stale. Decide when the fragment leaves the node** | Chosen |

The engine gets a filter of hashes as a logged input, so a replay sends the same peer items. The output waits until the node has rules that are complete for the call's start. A node that is
cut off could not have published anyway.

## Decisions

- **Rules are in the catalog, not in etcd.** Every certificate can write to etcd, and a sniffer could then remove a rule.
- **Eight marker keys.** A scan needs every shard, so one shard without a quorum would have held back the new calls of a cluster without rules. A reader needs any one marker, and scans only after a change.
- **Silence is not consent.** Relay control lets a relay attribute a call of which no proxy has told it. While an exclusion exists, the call's first SIP node therefore confirms each call. The flag travels in items that are mostly sent anyway.
  [Every later node confirms its responses too](bugs/later-hop-escapes-rule.md).
- **The record of a fragment lists all its packets.** The API removes the excluded ones, as it does for expired payloads. Sealing, findings and the choice among a track's copies therefore do not change.
- **DTMF state is not in a checkpoint,** apart from the start of a command. A restart thus counts as a pause. [That has since changed](recording-evidence.md).

## Cost

`bench.system.recording_rules --calls 500 --seconds 100` runs two clusters side by side, one with 10,000 rules that select no call. On a heavily loaded machine, the rules changed the CPU time of all nodes per observation
by -0.1%, +1.1% and -0.9% in three runs. Rules that select calls were not measured.
