# short-call-precedes-offer-in-partition

- Trigger: A relay is cut off from the proxy and the gateway. A call without visible control has 0.15 s of media, and the next call, with visible control, offers the same addresses 0.04 s later. In a live fault test, a generator that was 6 s late compressed two calls so.
- Effect: The next call got 100 packets, which the first lacked without a gap.
- Cause: The tolerance of 0.2 s for clock errors let a stream that began before the call count as its early media, although the previous call's bindings were known to be missing.
- Fix: A stream that begins before its candidate is withheld until all bindings of that time have arrived.
- Test: `ShortCallPartitionTest`
