# click-to-dial-transfer-mixes-parties

Found by the tester of the previous fixes, a model. After a transfer by a PBX, the two remaining parties were on one
side.

**Cause.** A leg inherited the side of its parent, although a parent header can name the party that stays or the one
that leaves.

**Fix.** `LegGraph` models user agents as vertices and legs as edges. A B2BUA can bridge a new leg only to its other
legs that are in progress and not on hold, so the new party is on their opposite side. Equal SSRCs were rejected as
evidence without a trial, because a PBX that terminates RTP changes them.

**Test.** `TransferTargetTakesTheSideThatHasNoOtherParty` in `tests/unit/findings`.

**Cost.** A party has one side for the whole call. If each pair of three parties talks in turn, one pair shares a
channel.
