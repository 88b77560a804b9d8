# A silent stale sender was taken for keep-alives

Found by the review tester, a model.

**Symptom.** An outside relay forwards an ended call's AMR silence frames, 7 bytes every 160 ms, beside the next call's G.711. All
18 packets were in the next call's dump. The fix of keepalive-withholds-audio caused this.

**Cause.** Payloads of up to 8 bytes, and intervals over 400 ms, counted as keep-alives.

**Fix.** Only payloads of up to 4 bytes do.

**Test.** The split case `silent-stale-sender`.

**Cost.** Larger keep-alives with an unannounced type and their own SSRC can be withheld, with a gap. The call's audio is not.
