# A node whose clock was ahead at its first start owned no address

**Found by** the sniffer tester, a model. 16,533 of 27,257 observations were in no dump and no gap.

**Cause.** The registration began at the node's wall time, an hour ahead, and was never corrected.

**Fix.** Registrations use confirmed cluster time, and times in the future become the present. A claim covers the media
meanwhile.

**Test.** `Registration.CorrectsTheTimesOfAClockThatWasAhead`, and
`AddressOwnership.MediaIsCapturedWhateverTheRegistrationsState`.

**Cost.** None.
