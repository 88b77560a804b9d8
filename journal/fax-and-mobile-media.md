# AMR, further SRTP forms, T.38 and tunnel interfaces

Calls from mobile networks could not be played, a fax had no hop, and a node refused to start on an ipip, GRE or VTI interface.

## AMR: which payload format?

| Option | Assessment |
|---|---|
| Read `octet-align` from the SDP | Two legs can give one payload type different formats, the hop would need its leg's `fmtp`, and some senders ignore what they negotiated |
| Try each format on the payload | Chosen. The table of contents fixes the size, so a wrong format almost never fits |

The one overlap is a single frame of the lowest rate, which has 14 bytes in both formats. Read as bandwidth-efficient, an octet-aligned one is a frame
marked as damaged, so octet-aligned is tried first. A test decodes all 17 modes in three formats with 1, 2, 3 and 12 frames per packet to identical samples.
Interleaving, robust sorting and several channels are not supported. AMR-WB is filtered to 8 kHz, as the WAV file has one rate.

## SRTP

A stored block names its keys in a fixed structure with a key identifier of 4 bytes. A longer identifier is therefore skipped instead of compared, since the tag
identifies the key anyway, and such keys are used only for playing. Without a tag, a wrong key gives noise and no error. So the key must be the only such key
in the sender's own SDP section, and the receiver's SDP must have one too. SEED and ARIA have no peer or recording to check them. Their test packets are from a separate implementation that reproduces the vectors of RFC 5669 and 8269.

## T.38: when is the outcome computed?

| Option | Assessment |
|---|---|
| On request, from the packets, as DTMF is | Works for old calls, but search cannot find failed faxes, and it ends with the payloads' retention |
| At capture, as a list of T.30 signals in the stream's record | Chosen. About 12 bytes per page and capture point, and nothing on the path of RTP |

The manifest merges the signals of all capture points by time, and ignores repetitions. A first version counted one page for "MPS MCF MPS MCF", rightly, but none for a
normal page: it marked image data only after a V.21 frame of the same sender, and none lies between the training and the first page. Indicators now end a run of data.
The decoder needs no T.38 version, because the field types of the two encodings do not collide where it matters. Recordings of spandsp's terminals in both
versions give their three pages.

## Tunnel interfaces

A packet can reach the tc hook of a tunnel interface with outer headers before its IP header. The hook knew one such case, 14 bytes of Ethernet on xfrm. GRE leaves
the outer IP and GRE headers, whose size varies. BPF cannot read that size, but it is the packet's length less that in its IP header. The hook now copies from there.
Ethernet interfaces take none of this code, because the verifier removes it. The development kernel has no tunnel drivers, so `scripts/test-on-kernel` ran the tests on
Debian's 6.1 and 6.12, with the hook and with AF_PACKET.
