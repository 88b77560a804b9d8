# An external or S/MIME part beside plain SDP gave a false gap

- **Found by** a tester of the fixes, a model. The fix of [unread-media-address-no-gap](unread-media-address-no-gap.md) caused it.
- **Cause.** Any such part counted as unread SDP.
- **Fix.** It counts only in a message without readable SDP.
- **Test.** `test_external_part_beside_plain_sdp_gives_no_gap`.
- **Cost.** None.
