# A missing answer gives no gap (open)

- **Found by** `test_split_removed_packets.py`.
- **Trigger.** The capture lacks the 2xx response with the answer's SDP and reports no loss, as when a switch drops it on a mirror port. The ACK or BYE is captured.
- **Effect.** If the offer has a private address, the call's media is in no dump and no gap. The offer also outlives the BYE by 32 s, and can take the media of the next call from its address.
- **Cause.** An ACK or BYE for a pending attempt is taken for that of an early dialog, unless the node has reported a loss.
- **Proposed fix.** Such a message ends the offer and opens a gap, unless another node has seen the response.
- **Test.** `test_call_without_a_captured_answer_has_a_gap_and_no_foreign_packet` expects the failure.
