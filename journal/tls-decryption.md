# Decrypting SIP over TLS

## Problem

A TLS hop was in a dump only as HEP. Wireshark 4.0 then showed 0 of its 10 messages and 0 of its 603 RTP packets, and a `--peer` file had no SIP.
A prototype had compared uprobes on libssl (40% more proxy CPU, times up to 558 ms late) with a key log (exact times, no measurable load). The open questions were
where to decrypt, given that the capture log is replayed and mirrored, and what to do with a record that cannot be read.

## Where to decrypt

| Option | Result |
|---|---|
| In the engine, with keys as inputs | Rejected without building: keys would be in the log, the checkpoints and the mirror |
| In the engine, with each result logged beside its ciphertext | Rejected without building: it doubles the logged signaling, and the engine cannot wait for a key |
| Before the engine, as a `PacketSource` | Chosen. The engine sees plain TCP, and replay, spill and mirror need no key |

The price is that the decryptor's state is in no checkpoint. Without any, a restart would lose a record that two polls divide, would never again decrypt TLS 1.2 from a
standard key log (it lacks the server random), and would search all keys for every connection. So each poll appends its changed connections to a journal, tagged with the ring position.
The journal needs no sync: if it ends early, the next segment shows a hole, which is a gap.

Keys can follow their first record. Blocking the capture thread until they come would count as load and shed calls, and holding back one poll would make the loop poll every 10 ms.
A node with keys therefore reads its rings 0.1 s late, which needs no buffer. A key that is later still is a gap.

## Finding losses

Record numbers show a loss only at the next record, which never comes after a BYE. The hook therefore also copies empty segments, and an acknowledgement beyond the captured bytes is the loss.
With AES-GCM, the tag of one record gives its number (4 cipher operations in TLS 1.3, and 42 in TLS 1.2), so framing and decryption continue directly after a hole.

Wrong guesses:

- **A gap in the calls between the two hosts is enough.** A whole failed attempt can be lost, and its call then has no attempt between those hosts. A lost segment is now also a gap in every call that is being set up.
  A missing key is not, because one keyless phone would then mark all calls.
- **A gap is enough.** With a lost BYE, and the next call on the same ports lost too, the first dump had all 400 packets of the second, at pauses of 0.5, 5 and 40 s. A failure is now also a hole in the
  coverage that attribution reads, if a segment was lost or a call between the hosts is in progress. To be in time for that, the wait for a reordered segment fell from 500 ms to 50 ms.
- **Only the search for an unknown session needs a budget.** A peer can follow its own handshake with 40 forged records per packet, each of which started a resynchronization.

## CBC and CCM

The suites come from OpenSSL's own table, in place of a list of numbers. Neither mode reveals the record number, so both search a window as ChaCha20 does. A CBC record is tried
with encrypt-then-MAC and without, because the hello messages can be missing. CCM is not tried for a connection whose suite is unknown: that would about double every search.

## HEP copies

Deriving their packets on the sniffer would keep `packet_count` equal to the file's, but a sniffer cannot know that another node captured or decrypted the message. The dump writer can, and it also
serves stored calls and adds no stored bytes. It also renumbers the derived segments, so tshark raises no TCP analysis flag although the other calls' bytes are missing.

## Live result

`CALLCAP_TLS_CALL_COUNT=2000` with `test_live_tls.py`: Kamailio 5.6 and rtpengine, TLS 1.2 and 1.3 on both sides, SRTP, no HEP, and a new connection for every third call. Both sniffers were killed once. One run:

| Sniffer | Calls | Messages of 22,000 | SRTP packets | Calls with a gap | Missing outside a gap; foreign |
|---|---|---|---|---|---|
| On the proxy, with a rotation of the key log | 2,000 | 22,000 | All | 0 | 0; 0 |
| On a mirror port that lost 1 in 16 segments during the last 500 calls | 2,000 | 21,622 | All | 1,327 | 0; 0 |

Only 279 of the 1,327 calls lacked a message. The others shared hosts with them, and were in progress or had just ended.

## Cost of the preload library

`tests/integration/measure_key_logger.py` gives calls per CPU second of Kamailio, which bounds its call rate. Three proxies take turns for 300 rounds, and the figures are median ratios to the first.
The control is a second proxy without the library. The machine was saturated by other work, and the last three runs were concurrent.

| Workload | Calls per CPU second | With the library | Control |
|---|---|---|---|
| One connection | 989 to 1,055 | +0.6, +0.1, +0.4, −2.3% | +0.2, −0.1, −0.5, −0.3% |
| A TLS 1.3 handshake for each call | 141 to 155 | −2.0, −2.1, −1.6, −4.0% | −1.7, −0.5, −1.1, −0.8% |

The library runs only in a handshake, so the first row is noise. In the second it costs about 1.4% more than the control, and the worst run 3.2%.

Six later runs with new processes, three at a time on a saturated machine:

| Workload | With the library | Control |
|---|---|---|
| One connection | −1.8, −1.0, −0.7, 0.0, −0.6, +1.1% | +1.0, 0.0, −1.0, +2.3, +0.4, +2.4% |
| A TLS 1.3 handshake for each call | −2.7, −1.8, −1.2, −1.8, −1.4, −1.5% | −0.7, −0.8, −0.2, +0.1, +1.1, +0.2% |

The mean of the second row is 1.7%, or about 80 µs per handshake, with a 95% interval of 1.2 to 2.3%. That workload is the worst case, and the interval does not exclude 2% for it.
The machine has no instruction counters. The 2,000 live calls passed again with CBC and CCM built in.
