# The capture hook

## Problem

The hook runs for every observation and was estimated at 500 to 790 ns of a total budget of about 1,300 ns. It must also give
a sound watermark over three rings, and keep unrelated traffic from displacing call signaling.

## Cost of each step

`bench/alternatives/capture_hook` gives each method its own veth pair and lets them take turns: 301 rounds of 8,000 frames of
214 bytes to random ones of 8,000 ports. The figures are the median CPU time added to a frame that costs 2,200 ns without capture
(2,600 ns with four senders). The machine is a busy AMD EPYC virtual machine with Linux 7.3.

| Method | 1 sender, ns | 4 senders, ns |
|---|---|---|
| Empty tc filter | 177 | 170 |
| Reading the clock | 238 | 238 |
| Copying without a lookup | 406 | 703 |
| The same with a 2 MiB ring instead of 256 MiB | 415 | 723 |
| The same as a tcx link | 332 | 674 |
| Hash map lookup and copy | 677 | 1,072 |
| Port array of 8-byte entries and copy | 463 | 791 |
| AF_PACKET, TPACKET_V3 | 564 | 1,074 |
| **Product, tc filter** | 399 | 768 |
| **Product, tcx link** | 321 | 689 (778 in a second run) |
| Product, shed stream | 306 (359 in a second run) | 388 |
| Product, unmatched UDP | 733 | 1,033 |

- The hash map costs 270 ns and the port array 57 ns. The product uses two bits per endpoint, indexed by port plus a hash of the
  address, so a relay's entries take 2 KiB. Two endpoints can share an entry. That only changes the ring, so a drop in the media
  ring is reported for unmatched traffic too.
- Wrong guess: I expected cache misses in the large ring to dominate. The 2 MiB ring is no faster.
- The first version cost 485 ns as a tc filter. Inlining the path of captured RTP and copying by direct packet access instead of
  `bpf_skb_load_bytes` gave 426 ns in the next run. Calls are expensive here, probably because of the Safe RET mitigation.
- tcx saves 75 ns, which justifies two ways to attach. Debian 12's kernel does not have it.
- Shed filters are 64-bit stream hashes in a memory-mapped four-way table. The hash map's 270 ns exceed the 170 ns that skipping
  the copy saves. Shedding still saves little in the hook itself; it saves the later stages.
- Open: senders that saturate one ring from four CPUs pay about 370 ns more, and AF_PACKET 510 ns more. Rings per CPU should
  remove that, but would divide the restart capacity by the imbalance between CPUs. I did not build them.

## Array shards instead of BPF ring buffers

In the live profile, `bpf_ringbuf_submit` and `bpf_ringbuf_reserve` were 40% of the hook. The first is an atomic exchange
directly after the copy, so it waits for the copy's cache misses. The same benchmark with one sender and tcx links:

| Method | ns |
|---|--:|
| Empty program | 98 |
| Reading the clock | 159 |
| Ring buffer and `bpf_skb_load_bytes` | 342 |
| Ring buffer and an unrolled copy | 252 |
| A slot of an array map per CPU, an unrolled copy and no lock | 161 |
| The product with ring buffers, which also classifies the frame | 320 |
| AF_PACKET | 535 |

So the copy itself is free if nothing waits for it. A ring per CPU would need a block allocator to let one CPU use the whole
capacity. I kept the 16 shards instead and put them in an array map, with one compare-and-swap before the copy. A CPU that
finds a shard locked treats it like a full one. In profiles of the 12-node benchmark, the hook fell from about 390 to 270 ns.
A quarter of the rest was the cache miss on the filter entry, so the shard's header is now loaded first and the two misses
overlap. That step was not measured alone. On a separate machine, the kernel's own counter gave 221 ns for the result.

## Skipping the filter entry

The filter entry of plain RTP only chooses between two rings that the process merges anyway. The hook now reads it only once a quarter of the
shard is in use, on a mirror port, or while a stream is shed. In three pairs of concurrent clusters, the kernel's counter fell from 401, 370
and 433 ns to 353, 349 and 409 ns. Two clusters without the change had given 432 and 443 ns.

The cost is that a flood of unmatched RTP can take a quarter of the media ring. A limit of one half would reach the fill at which commits
become urgent. The flag replaces padding in the shard, so the rings of 0.3.0 stay valid during an upgrade.

One program for all interfaces of a direction saved 52 ns in an experiment, but only by sharing it among six sniffers on one machine. It was not built.

## When to read the clock

The plan was to read it after `bpf_ringbuf_reserve`, so that a record beyond the write offset is never older than the poll. But a
record can then be newer than its successors, and neither raising their times nor stopping at a busy record gives a true time
without looking ahead.

The hook reads it before the reservation instead. A predecessor's time and the watermark are both earlier than a record's
reservation, so raising its time to theirs gives an instant at which the packet was still in the hook. The merge needs no
look-ahead, and causally ordered packets keep their order. Only this variant was built.

## Floods

- Sending OPTIONS and REGISTER to the unmatched ring would turn their flood into gaps in early media, and would lose an
  in-dialog OPTIONS silently. The hook instead scans the header, and skips only what provably belongs to no call.
- Copying all TCP would let one backup fill the signaling ring and put a gap in every call. Copying only connections with a
  segment that starts with a SIP message would miss a busy connection that is joined mid-stream. The hook searches a bounded number of bytes
  per connection for `SIP/2.0`, and reports a loss if a connection that exceeded the bound proves to be signaling. That loss
  has the time of the discovery, not that of the skipped segments.

## Linux 6.1

The inlined path loaded on Linux 7.3 and failed on 6.1 with "combined stack size of 8 calls is 544". `scripts/test-on-kernel`
now runs the tests there. That run also showed that the tests wrongly assumed that veth delivers a frame before `send` returns.

Verification takes about 150 ms per interface and direction, so a restart keeps the attached program if the object's hash is unchanged.

## Position among other tc programs

`cls_bpf` runs the newest filter of a priority first, and a tcx program can ask for first position. One that returns `TC_ACT_OK`
then hides all traffic while the hook is still attached. Verification now lists the programs that precede the hook, and attaches it again
if one of them is foreign. Treating every program as foreign would make two nodes on one interface displace each other forever. A
program's name needs `CAP_SYS_ADMIN`, so a node announces its program IDs as abstract socket addresses instead.

An xfrm interface has no link header, but a decrypted packet reaches tc with the Ethernet header of its ESP packet. The hook read
that as an unknown IP version, so a call had 252 of 505 packets. It now compares the frame with the kernel's network header.
