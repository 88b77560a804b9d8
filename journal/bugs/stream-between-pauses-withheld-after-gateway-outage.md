# A stream between two pauses is withheld after a gateway's outage (open)

Found by a model while it fixed `gateway-reboot-withholds-later-streams.md`. It is the remainder of that regression.

**Symptom.** A call came through a proxy without Record-Route, and its gateway missed signaling. A later stream starts after over 1 s without media, and stops
before the BYE. It is withheld, inside a gap.

**Cause.** The outage can hide a BYE and another call's setup. The later BYE excludes that, but counts only for a stream that stops with it.

**Attempt.** The fix uses continuous media as evidence, which a pause lacks. A binding's end alone is no evidence, because a timeout ends it too.

**Test.** `DirectDialogKnownIssueTest`, an expected failure.
