# A short address move lost packets without a gap, although the dump showed the loss

**Found by** the model that wrote the address moves, which listed four such cases in the manual. All need a move of under 2 s to a machine whose sniffer is down.

| Case | Cause | Fix |
|---|---|---|
| One end of a hop has no packet of a stream | Only streams with records on both ends were compared | The call's other streams tell which node has an address. If it lacks a stream from that address, the outages of all sniffers are gaps. If it lacks one to that address, those of the address's other owners are |
| RTCP is lost, and RTP is lost at another time | The RTP loss was taken for the time of the RTCP loss | The whole RTCP stream counts |
| SIP inside a dialog, or relay control, is lost | Records do not count the messages of a hop | Each node lists the hashes of the in-dialog messages that it sent, or received from another node. One that was only received gives gaps for the outages of all sniffers. Lost relay control is only a possible gap: a relay publishes no record at the end of a session that could hold its list |
| A second failure destroys the stream's record | Nothing is left to compare | The outages of the address's other owners during media without a stream record are gaps |
| One end of the hop has an outage at another time of the call | Only nodes without any outage were compared | All are compared, with gaps on the address's other owners |

The last two fixes first gave gaps on all sniffers. A rolling upgrade then gave 111 of 1,847 calls a gap on a node that never had their addresses,
which `test_upgrade.py` forbids. The records of those calls equal the records after a short first move to that node, so that case is a [possible gap](../possible-gaps.md).

**Test.** `ShortMoveTest`.

**Cost.** A call with one of these mismatches can get a gap on a node that was down at the time and never carried it. A leg's last record grows by 3 bytes, and
by 4 for each listed message.
