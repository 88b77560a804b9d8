# Reviews of the releases

## Release 0.2.0

Several authors changed the hook, the cut, the transport, the index and some tests at the same time. A model that wrote none of
them read the changes from b289569 to 4e71630 in `src/`, `proto/`, `tests/` and `tools/`, except those in `src/codec`,
`src/findings` and `seal_filter_test.cpp`. The verdicts are model-labelled.

### Code

**The hook did not load on Linux 6.1**, so no sniffer could start on Debian 12. That verifier rounds each stack frame up to
32 bytes, and the deepest call chain took 544 of 512. All tests passed, because they ran on a newer kernel. The main function kept both
summands of the shard index on its stack. Without one it has 160 bytes and the chain exactly 512, so there is no margin.
`test_hook_stack.py` now computes that size on any kernel.

Reading found no fault in these parts. It is no proof, and nothing ran on a CPU with weak memory ordering.

| Part | Why it holds |
|---|---|
| Media shards | The compare-and-swap rejects a stale write offset, and orders the read of the released offset before the copy. The unlock is a release and the reader's load an acquire. A stale `full_shard_count` lasts until the next release, and its drops are counted |
| The cut's thread | It owns the log and the builders. Signaling for a slice that is being cut gets its own fragment, the buffer pool has a mutex, and the future is destroyed first |
| Peer cursors | They are taken before the poll, so they can only be too old, which repeats an update. The poll's new destinations are added |
| `SO_RCVLOWAT` | It never exceeds the bytes that must follow, because a started frame is never cancelled. It is updated after every read |
| Seal filter | It only delays a read, until at most 55 s after the end. The quorum's rows still decide |
| Shard moves, lost nodes | Both staying replicas must have caught up. Every reachable node must report the loss, which a node of 0.1.0 never does |
| Added parity | A generator row does not depend on the parity count. A chunk beyond the catalog entry is never taken for an orphan, so after a lost catalog update it can stay until it expires |
| Formats | `MessageOwner` keeps its serialized size, and the checkpoint's new section is optional. The rings are replaced, as the changelog says |

The [specification audit](specification-audit.md#hep) has the faults in the use of HEP and RocksDB, which 0.1.0 has too.

### A call without a BYE whose media nodes are all down

Such a call now stays unsealed until a media node returns, or for 4 hours. Its records are the same as those of a call in
progress, so any rule is wrong for one of the two:

| Rule | Wrong for | Effect |
|---|---|---|
| Seal at the last evidence, as in 0.1.0 | Every call that continues on the failed node | `sealed`, with a false end and without its later signaling, against promise 4 |
| Wait | Those that also end without a BYE | `not_yet_sealed` after 60 s, against the wording of promise 1. No packet is lost, but the dump cannot be fetched meanwhile |

**Waiting is right.** It needs a second fault to be wrong, it gives a late answer instead of a false one, and a call on hold or
without captured media was already treated so. It remains an exception to promise 1, which `docs/guarantees.md` states.

### Changed tests

| Change | Verdict |
|---|---|
| `MissingByeEndsAtLastMediaOnlyIfSilenceIsCovered`: `capture_lost 30` became `capture_lost 500` | Right: 500 is the end of the proxy's coverage, so the call is open. The old expectation remains for a relay that returns. But no test showed that the sealer ends the wait. `DeadMediaNodeTest` now does, within 60 s of the return and of the 4 hours |
| Simulation: a later seal deadline for `missing_bye` with `direct_media` | Needed, also for a pause or partition. It was too wide, because it included faults that start after the call's window is published; those no longer count. With a destroyed gateway the deadline is beyond the run, so only the unit test checks that seal |
| Read-ahead of 256 slices instead of 40 | Sound: it is the new bound, and the test still exceeds it |
| Live faults start 12 s earlier for early revisions | Stricter for needless gaps, which were ignored. The final check has the true times |
| `misrouted_in_outage`, `multiple_matches` and needless `shed` gaps are no longer excused; new conditions on shed calls | Stricter |
| The simulated shed filter matches RTP timestamps | It follows the hook, whose own test checks both edges |
| `get_links` omits `reversed_tags`; test tracks have odd keys for signaling; `RowCache` merges | Sound: the first has its own test, and the others follow the product |

### Test on a minimal system

No package mirror was reachable, so neither debootstrap nor `scripts/test-package` could run. The root had only the installed files
of Debian's required packages, those in `scripts/packages` and their dependencies: 575 packages. That does not test
`scripts/install-packages`. It ran 4d19e88 with a filled compiler cache. The release build had more cores, and each row had two.

| Step | Result |
|---|---|
| `make demo`, `make test-unit` | Passed in 73 s and 62 s |
| `make test-sanitizers`, `make test-simulation` | Passed in 13 and 16 minutes. Other work shared the simulation's cores |
| `make test-integration`, in three parts | 286 passed and 1 failed, in 32 minutes. 28 of them passed only once the root had OpenSSL's configuration link and dpkg's file lists |
| `test_service.py`, in such a root under systemd and Linux 6.1 | Passed, at b24c509 |

**Not fixed:** `test_sanitizer_reports_nothing` had one report, from a replaced index node. Both accesses are in cpp-httplib, which is
not instrumented and has no symbols for them: a 3-byte comparison, and the allocation of a 64-byte block. That fits the static set
of method names in its request parser, whose initialization guard ThreadSanitizer cannot see. It can recur when a node's first two
requests are concurrent.

## Release 0.3.0

Another model read `src/codec` and the changes in `src/findings` up to 00395d1, and then the changes in `src/`, `proto/`, `tests/`
and `tools/` from there to afd0a14. It wrote only the fixes that [the audit](audit.md) lists for runs 8 to 11, and no other model has
reviewed those. The verdicts are model-labelled.

### Code

Reading found no fault in the codec. It was rewritten with an unchanged format, and only one stored block tested that, so the
encoders of 0.1.0 and 0.2.0 were each run against the other's decoder. All of 100,000 blocks, with 25.6 million observations,
decoded exactly in each direction. They had mutated records and headers, and constant, square-wave, impulse and sine audio.
0.3.0 does not change the codec or the hook.

| Finding | Outcome |
|---|---|
| A slow holder's own responses postponed the hedge of its remaining reads | Fixed in 9cb5f46 |
| A relay's gap for the receiver of a withheld stream was void after a mirror's takeover, because its `log_end` was compared with the receiver's coverage | Fixed in 2f03529 |
| A node of 0.2.0 could change the `id` of a call that 0.3.0 had sealed with an earlier start | Fixed in 2f03529 |
| The cache of large buffers hid their overflows from AddressSanitizer, and the manual omitted its memory | Fixed in 74382bb |
| The HTTP/2 client for etcd had no test and no bound on a message, and lost etcd's error texts | Fixed in 43cb461. It is still hand-written, and repeats a refused request on the JSON gateway to get the text |

Includes run only toward earlier modules. No source file has more than 450 lines. `serialize_fragment` and
`G711Coder::decode_samples` have no caller in `src/`.

### Changed tests

| Change | Verdict |
|---|---|
| The simulation's final check waits for each call's seal deadline | Sound: no deadline moved |
| A call that reuses a Call-ID matches no manifest that starts over 50 ms before it | Sound: the earlier call's own check covers that manifest |
| An outage during a call without a BYE explains its `end_missed` gap | A relaxation, accepted: a call on hold has the same records, and a missing packet still needs a gap |
| The test of a resumed download has a longer call and fails at a later block | Sound: a zstd frame delays the first bytes |

### Test in a clean Debian 12 root

No package mirror was reachable, so a local one was built. The real debootstrap, apt, `scripts/install-packages` and
`scripts/test-package` ran against it. It differs from a real mirror in these ways:

- 301 of the root's 573 packages were repacked from installed files, with their control data and maintainer scripts. The others
  are Debian's files. The mirror is unsigned, and has no package that the development machine never had.
- `nodejs` is NodeSource's package, so `tsc` did not run on Debian's.
- `linux-image-cloud-amd64` has Debian's 6.1.197 kernel with a BusyBox initramfs. It lacked a call of `depmod`, which failed the first
  package test. The root of that test was created before the script ran, because the script uses the default mirror.

The root ran 00395d1 as the root user, with a copy of a compiler cache that missed for many files. 0.3.0 has the same `Makefile`
and package lists. `make test` ran as its five parts, two at a time, each on two cores that other work shared. No package was missing.

| Step | Result |
|---|---|
| `make demo`, `make package` | Passed in 15 minutes, with the installation and the build, and in 25 s |
| `make lint`, `make test-unit`, `make test-sanitizers`, `make test-simulation` | Passed |
| `make test-integration` | 281 passed, 3 were skipped and 9 had errors in their setup, in 36 minutes |
| Those 9 again | Passed. Two had run before the ThreadSanitizer build existed. For seven, SIPp had failed 50 of 4,000 calls in the run without capture, just after the machine's load average was 1,355 |
| `scripts/test-package` | Passed on 0.2.0, built in that root, and on 0.3.0 (afd0a14), built outside it |
