# Second independent check of the promises

A model that wrote none of the product's code checked it twice: at c8427fe9 and later commits while fixes could still be made, and at 08925d01. It found nine faults, of which six are fixed and three are
[known issues](../docs/known-issues.md). In no valid run did a dump have a foreign packet, or a packet that a rule excludes. The verdicts are model-labelled.

## Promises

The [first check](first-promise-check.md) has the promises about dumps, gaps, seals, fetches, sites, deletions, tokens and the audit log. All of those were checked again, in the least-privilege layout. These are new:

| Source | Promise | Violation |
|---|---|---|
| `tls.md` | A dump has each decrypted message of its call, also across a restart or disk fault | Those of any packet |
| `recording-rules.md` | Excluded packets and payloads are in no dump, provisional or withheld file. They are in a gap. Without a rule or a failure, nothing is excluded | `excluded_packet_stored`, `withheld_payload_stored`, `silent_exclusion`, `needless_exclusion` |
| `cli.md` | A hold keeps past and later calls against `delete`, an erasure and the retention | `held_call_deleted`, `hold_not_applied`, `kept_call_expired` |
| `cli.md` | An erasure removes the number's calls, and the number from the audit log | `erased_call_returned`, `erased_number_in_audit_log` |
| `cli.md` | A search by header finds the call | `wrong_search_result` |
| `statistics.md` | `export --follow` misses no call or revision, on any node. Records agree with the manifests and the traffic | `wrong_followed_export`, `wrong_export`, and both with `_revision` |
| `statistics.md` | Statistics agree with the records. An interval that is not `incomplete` counts each attempt once | `wrong_statistics`, `wrong_complete_interval` |
| `sizing.md`, `object-store.md` | A failed disk or upload loses nothing. A moved call has the same bytes, and expires | Those of any dump, and `expired_call_returned` |
| `api.md` | An early seal follows the end, has every packet before `complete_until`, lasts, and only gains packets | `invalid_early_seal`, `early_silent_loss`, `early_seal_revoked`, `dump_shrank` |

`falsify.py` changed a record in 35 ways, and the checks named 33. One change was itself wrong, and the other repeated find 1.

## Runs

Each has 22 or 25 nodes in three sites and 5 or 6 calls/s, on a machine whose 32 cores other work kept busy. [Testing](../docs/development/testing.md#independent-audit) lists the features of a scenario.

| | Before the last fixes | 08925d01 |
|---|--:|--:|
| Runs | 12 | 4 |
| Scenarios and seeds | `features` 32, 33; `features_without_faults` 31 twice; drawn 101 to 103; site, index and cluster outages 202 to 204; two by hand | `features` 301; without faults 302; drawn 303; site outages 304 |
| Calls; requests | 9,770; 238,250 | 3,325; 93,340 |
| Faults, once per node | 217 | 69 |
| Revisions compared; early seals | 10,357; 1,250 | 3,640; 799 |
| Holds; erasures; followed records | 455; 454; 10,454 | 165; 164; 4,246 |
| Kept calls read after the retention, with an object store | 273 | 0 |
| Observations of calls without a lossy fault; missing | Includes a rollback | 5,200,503; 0 |

At 08925d01, no fetch from a working node took 5 s, and no seal took 60 s, except with several failures.

## Finds

| | Fault | State |
|---|---|---|
| 1 | Every call record had another `revision` than its manifest | Fixed |
| 2 | Statistics called the newest seconds complete before the sniffers had published them | Fixed |
| 3 | After one failed write, the journal of TLS connections stopped, so a later restart gave 54 complete calls `encrypted` gaps | Fixed |
| 4 | A call on an undecryptable connection is `not_found` without an outage, and missing from complete statistics | Known issue |
| 5 | A BYE that was repeated after a proxy's outage gave a finding about the port's next call | Fixed |
| 6 | A search by header omits shed calls: 277 of 360 searches | Known issue |
| 7 | A returning API node started all holds and erasures at once, and answered in 5 to 10 s for 20 s. It was first put down to the machine, until only `index1` was slow in a second run | Fixed |
| 8 | Earlier disks on all index replicas lose holds, rules and unfinished erasures, although the manual said that no `keep` is undone | Known issue |
| 9 | Find 1 again, for each call with an early seal and no later packet | Fixed after 08925d01 |

## Other violations in the records

- **At 08925d01, two calls were listed as two.** An outage hid the setup, and a BYE that was repeated seconds later became a second call with gaps. An erasure left such a part of two packets. Both are forms of known issues.
- **Gaps keep their node's times,** while the merge moves packets. So in seven calls, up to 24 packets were just outside their gap. `api.md` now says so.
- **The generator** was up to 1.1 s late in most earlier runs, which gave true `late_packets` findings, wrong timestamps, and losses that seemed to precede their fault.
- **The overload run is not counted.** Its generator was up to 14 s late on ports that are reused after 0.4 s, so its foreign and missing packets prove nothing. Only find 6 comes from it.
- **The rollback of all index disks,** which the guarantees exclude, shrank dumps and undid seals as in the first check.
- **Slow answers** in earlier runs came from find 7, the saturated machine, or the proxy in front of Ceph. They were not all diagnosed.

## Changes to the check

`has_first_observations` now takes RTP packets with equal headers for one transmission, because one node can have left out the payload. A record's revision is not compared if a rule excluded packets, as the manual says.
A proxy that loses its state has only TLS 1.3, because the manual excludes the recovery of TLS 1.2 without the preload library.

## Not exercised

- Overload on the final code, more than 6 calls/s, separate machines, and delay between sites. The timings say nothing about full load.
- The object store and expiry on the final code. Expiry of released holds; pauses by DTMF or header; rules by peer or finding; shorter retention for media.
- The preload library, key rotation, WebSocket and mirror ports; HEP, relay control, transfers and reused Call-IDs.
- Requests that a role forbids; single sign-on; backup and restore; upgrades; decommissioning; `keep` and `delete` during an early seal, except by chance; the commands and the page.
