# Second independent check of the promises

A model that wrote none of the product's code checked it twice: at c8427fe9 and later commits while fixes could still be made, and on the final code. It found ten faults, of which six are fixed and four are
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

`falsify.py` changes a record in 39 ways. The checks named 33 in an early record, and the other six in one of 08925d01.

## Runs

Each has 22 or 25 nodes in three sites and 5 or 6 calls/s, on a machine whose 32 cores other work kept busy. [Testing](../docs/development/testing.md#independent-audit) lists the features of a scenario.

| | Before the last fixes | 08925d01 | b6e45877 |
|---|--:|--:|--:|
| Runs | 12 | 5 | 2 |
| Scenarios and seeds | `features` 32, 33; without faults 31 twice; drawn 101 to 103; site, index and cluster outages 202 to 204; two by hand | `features` 301; without faults 302; drawn 303; site and index outages 304, 305 | Without faults 306; `features` 307; both without rules |
| Calls; requests | 9,770; 238,250 | 4,315; 126,156 | 1,345; 32,674 |
| Faults, once per node | 217 | 90 | 14 |
| Revisions compared; early seals | 10,357; 1,250 | 4,571; 913 | 1,367; 463 |
| Holds; erasures; followed records | 455; 454; 10,454 | 210; 211; 5,332 | 67; 67; 1,339 |
| Kept calls read after the retention, with an object store | 273 | 0 | 0 |
| Observations of calls without a lossy fault; missing, inside gaps | Includes a rollback | 7,609,181; 0 | 2,174,562; 3 |

b6e45877 adds only the fix of find 9, and its runs show that. In the last two columns, no request to a working node took 5 s, and no seal 60 s, except with several failures or a lost site.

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
| 10 | An outage of the proxy hides a call's setup, and the caller later repeats its BYE. That BYE becomes a second call with gaps, so the Call-ID answers `multiple_matches`, and an erasure leaves that part. Three calls on the final code | Known issue, without an expected failure |

## Other violations in the records

- **Four lookups answered `not_found`** just after two index nodes had been down, and named the `index_lag` of the call's proxy, as the manual says. The calls were found later.
- **Gaps keep their node's times,** while the merge moves packets. So in eight calls, up to 24 packets were just outside their gap. Three of those were examined. `api.md` now says so.
- **The generator** was up to 1.2 s late in most runs, which gave true `late_packets` findings, wrong timestamps, and losses that seemed to precede their fault.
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
