# A request was confirmed although most observers lacked it

**Found by** reading, and shown by a known-issue test: a deletion that two of three observers missed was undone by earlier disks while the third was down.

**Cause.** `log_entries` succeeded once any node had the entry, but a starting replica waits for only half of the observers.

**Fix.** A user's request fails with `unavailable`, and says that it has taken effect, unless a majority has it. Repairs and the sealer do not wait. The majority is not required where one failure domain could deny it, as with
one or two observers, because a single fault would then refuse every hold and revocation. That case stays a known issue.

**Test.** `MissedRequestTest`. Nine tests that delete beside two failed observers now assert this answer.

**Cost.** With most observers down, such a request takes up to one index timeout longer, and an erasure or release waits for them.
