# Old systems and mirror ports

## Problem

Release 0.3.0 needed Debian 12's libraries and Linux 6.1, and a node had to run on the captured machine.

## One program for all systems

| Option | Result |
|---|---|
| Static linking | Debian 12 has no archives of ISA-L, spdlog or cpp-httplib |
| Building on the oldest system | It lacks the compiler and most of the libraries |
| The libraries and their loader in `/usr/lib/callcap` | Chosen. A package has 16 MB, and the program runs in a root directory with no other file |

The loader's path in a program must be absolute, so an unpacked tarball needs a launcher script.

## The hook on Linux 5.14

An array element was a whole shard of 16 MiB, and older kernels allow 4 MiB. A shard is now several elements of 2 MiB, each with
65 KiB for a record that passes its end. That adds 7 MiB to the default ring. Debian has no kernel between 5.10 and 6.1, so the
maps are tested on 5.10 and the program on 6.1. Between them the node tries the program, and falls back if the verifier rejects it.

## AF_PACKET

- One socket for everything would let media displace signaling. Three sockets with classic BPF filters keep them apart.
- The first filter loaded fields relative to `SKF_NET_OFF`. It passed on Linux 7.3 and silently lost a frame on 5.10, where such a
  load fails outside the frame's first buffer. Absolute offsets have no such limit.
- `PACKET_VNET_HDR` would give the segment size of an aggregate, but it has no type for UDP segmentation in these kernels. The
  reader finds the second RTP header instead.

## Mirror ports

One process for all mirrored machines would need a node name in every record, coverage row and binding. One node for each machine
needs only a packet source that selects by address and sets the direction, so attribution, gaps and findings are unchanged. The
cost is one set of rings and one hook run for each machine. The hook skips the RTP of the other machines before it copies anything.

Reading the port's counters needs the RTNL lock. Treating a wait of 0.5 s as a loss gave needless gaps in 308 of 359 calls of one
run on a busy machine. The link state also stops changing while the lock is held, so no lock-free query can replace it. The packets
now wait in the rings for the result, for up to 5 s.

## Testing without the kernels

Loading the program on 5.10 with plain stores in place of its atomic instructions would have tested an older verifier than 5.14's.
It fails, because pointer arguments of global functions are not supported there either. The hook compiles against RHEL 9's kernel
headers, but no such kernel was available. With `uname` replaced to report 5.14, that rejection on 5.10 exercises the fallback to AF_PACKET.

## Codec libraries

Loading all three codec libraries at run time kept the packages small, but the RPM and the tarball then played only G.711, and Debian's
spandsp loads libtiff, which loads the GPL libjbig. The archives of spandsp and Opus contribute only their decoders. bcg729
is under the GPL, so it is still loaded at run time.
