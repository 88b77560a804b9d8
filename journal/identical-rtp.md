# Calls with identical RTP

## Problem

SIPp plays one recording in every call, with one SSRC and numbering. Calls that start within 200 ms of each other therefore have equal packets
at the same time, and the copy detector lists those of other calls as origins. Behind Asterisk, 29 of 30 dumps had foreign packets. The same
rules withheld all audio that a B2BUA forwarded unchanged between legs without a link.

## Causes

| Cause | Now |
|---|---|
| A call that shared only the callee's port counted as a holder of the range's addresses, so its packet was a source | Beside a call that has both addresses, only such a call is a holder |
| All origins were merged, including those of other calls | If the call that the addresses name owns an equal packet, only its packets count |
| On a tap, a packet that another host received counted as an input | It counts only if one call is old enough to have lost a port to the other |
| The other leg's port of a B2BUA was taken for an undisclosed port of a relay | Only on a node with relay control |

## Options

| Option | Result |
|---|---|
| Never let a copy override a binding with both addresses | Not built. A relay forwards a stale sender on exactly the next call's addresses, and that call would get it |
| Withhold whenever a copy and a binding disagree | Not built. Every forwarded stale sender, and every call of a load test, would have a gap |
| Use the delay between the equal packets | Not built. A generator can start calls in the same millisecond |
| The four changes above | Chosen |

`test_split_identical_rtp.py` has 96 combinations of layout, link, shared port, callee and call interval. 44 failed before. After the changes that
the two recordings suggested, 18 still failed, all on a tap: with an echo on a shared port, or a caller behind a NAT.

The fix has been checked on recordings and generated traffic, but not behind a running Asterisk: neither Debian 12 nor conda-forge has a package.
