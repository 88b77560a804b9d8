# Media to an address in an unread part of the offer was lost without a gap

- **Found by** the connectors tester, a model. With `a=altc`, `a=ccap`, an S/MIME body or an ISUP part without its line break, 349 of 349 received packets were lost.
- **Cause.** The address was not read. A stream to an unannounced port had a candidate only if the call had sent from that port first.
- **Fix.** Both attributes and the malformed boundary are read. An S/MIME or external body gives an `unreadable_sdp` gap. For any other
  form, the received stream may precede the sent one by 1 s.
- **Tests.** `test_split_sdp_forms.py`.
- **Cost.** One more binding per alternative address.
