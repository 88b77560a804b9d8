# The parties of a consultation share a direction

**Found by** the model that fixed `long-consultation-hides-one-way`. The WAV mixed them in one channel, and a party that was
silent only during the consultation got no finding.

**Cause.** A hop has one direction, and the target's is that of the transferred call. The consultation was then between two
callees, which is no talk time.

**Rejected.** Giving the target the side of its longer conversation broke the transferred call. A hop cannot be divided at the transfer,
because a stream record has its counts only for the whole stream.

**Fix.** `list_consultations` extracts the legs of the two parties as a call of their own, in which the transferor is on the held party's
side. The usual rules and the usual choice of audio run on that call, for the time of the consultation.

That needs each stream's leg. The stream of a party behind NAT had the root leg, with its role in its own leg, which also reversed
the directions in click-to-dial. A sniffer now names the leg if the local port has only one. Taking the sender from that port too for a received
stream of the same leg was wrong in `rtpengine-reopened-port-behind-nat`.

**Test.** `test_consultation_has_findings`, `test_transfer_without_a_signaled_hold`, `test_click_to_dial_parties_behind_nat_have_their_sides`,
`ReportsATargetThatIsSilentOnlyDuringTheConsultation` and `TransferorTakesTheHeldPartysChannelDuringAConsultation`.

**Cost.** The stream record of a party behind NAT has a leg's id. Such a party's consultation is not analyzed if an earlier release captured it.

**What no capture decides.** Each pair has the same packets, apart from the sound in the payloads.

| Healthy | Faulty |
|---|---|
| A is on hold. The B2BUA calls a music server for B, which answers `sendrecv`. B sends nothing | A is on hold. B consults C, and B's phone sends nothing |
| No hold is signaled. B transfers A to C, stops sending and ends its leg 15 s later | No hold is signaled. B joins A and C for 15 s, and its phone sends nothing |

Neither has a finding. Without a signaled hold, the legs and stream records also do not tell a consultation from a conference, so the WAV
mixes the two parties as it does for a conference.
