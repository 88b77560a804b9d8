# Separate retention for payloads, RTP headers and signaling

## Problem

An operator whose disks held ten days had to give up signaling and findings after ten days too, although payloads take 92% of the
blocks. A policy for that must free the space, and must cost nothing where it is not used.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Split every block into three parts in three segments | Triples the stripes, locations and reads by default, or needs a second block layout. The header coder also predicts checksums from the payloads |
| Rewrite segments when their payloads expire | Applies to existing data, but reads and decodes everything once more, needs every block's key, and updates every index row. A backlog of rewrites fills the disks |
| Write further self-contained blocks with less content, only if the options are set | Chosen. Expiry stays the deletion of a file, and a fetch still reads one block per slice |

The sizes are those of the codec's benchmark traffic, with block format 1. The times were taken at a load average of 100.

| Block | Bytes per wire byte | Relative size | Encoding per observation |
|---|--:|--:|--:|
| Complete | 0.1373 | 1 | 307 ns |
| RTP headers and signaling | 0.0104 | 0.076 | 168 ns |
| Signaling | 0.0068 | 0.050 | 111 ns |

With payloads for 3 of 30 days and RTP headers for all of them, the segments thus take 0.18 of the default. A payload retention above 92%
of the whole saves nothing. Each further block also adds a location to its fragment records.

## Decisions

- **The retention is stored with the block.** If each node applied its present option, raising it would make manifests list payloads
  that are already deleted, and a fetch would fail instead of showing a gap. The price is that lowering it frees no existing data.
- **Slices expire, not calls.** Expiry by the call's start would hide the audio of a long call in progress, and `keep` would lose
  packets that are still on disk. The price is a new revision for each slice.
- **The API applies the expiry, after the index has built the manifest.** Findings therefore cannot change, and nothing is written
  when a part expires.
- **Every node of the call gets the gap, a proxy too.** A fragment record does not say whether a message track is SIP, or an ICMP error that
  quotes audio.
