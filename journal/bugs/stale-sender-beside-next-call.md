# stale-sender-beside-next-call

- Trigger: A party that missed its BYE changes its SSRC 0.7 s later, and the port's next call has its own stream from the same host. Seed 62001, call 170.
- Effect: 183 observations are withheld with a gap only in the next call.
- Cause: The ended call was eliminated. It got the gap back only if the next call matched both addresses too.
- Fix: A match of the host suffices.
- Test: `EndedCallWithBothAddressesGetsAGapForASecondStreamFromTheHostOfTheNextCall`
