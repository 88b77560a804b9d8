# Equal payloads in concurrent calls withheld a stream

- **Found by** the store developer, a model, with the reproducer of a reordered dump.
- **Symptom.** Five calls on one gateway had equal RTP payloads in both directions. One direction of one call was withheld, and all five had an `ambiguous` gap.
- **Cause.** Each output equalled the latest input, so the other calls' ports seemed to be undisclosed relay ports of that input's call. What arrived on
  them then counted as a possible source of its output.
- **Fix.** An output with another RTP header shows no relay port if it belongs to another call, or has both addresses of one.
- **Test.** `test_split_equal_payloads.py`.
- **Cost.** One binding lookup for each such output that has no verdict yet.
