# A missing answer gives no gap

- **Found by** `test_split_removed_packets.py`.
- **Trigger.** The capture lacks the 2xx response with the answer's SDP and reports no loss, as when a switch drops it on a mirror port. The ACK or BYE is captured.
- **Effect.** If the offer has a private address, the call's media is in no dump and no gap. The offer also outlives the BYE by 32 s, and can take the media of the next call from its address.
- **Cause.** An ACK or BYE for a pending attempt is taken for that of an early dialog, unless the node has reported a loss.
- **Fix.** Such a message counts as the answer and opens a gap; see [unreported losses](../unreported-losses.md).
- **Test.** `test_call_behind_a_nat_without_one_sdp_stays_separate`.
