# A failover after a short outage divided a call, and one part was sealed after 4 hours

**Found by** a simulation sweep, seed 1005074, as `late_seal`.

**Cause.** A B2BUA's sniffer missed 0.3 s while the first attempt was pending. For 32 s after a loss, a shared value such as a Session-ID linked nothing, because a missed
INVITE may have had it too. So the answered attempt became a call of its own, with all the media. The incoming leg had no BYE, and nothing else could end it.

**Fix.** An icid, Session-ID or Cisco-Guid still links a leg that starts within 0.5 s of the failure of a linked attempt, and has that attempt's numbers and SDP origin.
Sealing such an incoming leg at once was rejected, because most of them are in progress.

**Test.** `LinkingTest.SharedValueLinksAFailoverAfterCaptureLoss`, and the plan `failover_follows_short_outage`.

**Cost.** None measured.
