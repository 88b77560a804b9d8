# A late DTLS retransmission is lost, or is in the next call's dump

- **Found by** the connectors tester, a model, with baresip and rtpengine.
- **Symptom.** A handshake fails, and the call ends after 14 s. rtpengine keeps the session for 30 s more, and repeats its Client Hello after 15 and
  31 s. The last one was in no dump and no gap, or in the dump of the port's next call through that relay. STUN keep-alives did the same.
- **Cause.** The pause of 16 s is longer than the 15 s after which a stream is removed, and the binding had expired too. The packet started a new stream, whose
  only candidate was the next call.
- **Fix.** An attributed DTLS or STUN stream stays for 62 s, so the packet continues it. If another call has obtained the port, the packet is
  withheld, unless RTP on its addresses tells the owner.
- **First attempt.** It also eliminated a later call whose SDP has another port of the sender's host. The linking tester, a model, showed that a party behind a NAT
  sends the next call's ICE checks and T.38 from its previous socket, and these entered the previous dump.
- **Test.** `test_retransmission_after_a_long_pause_enters_no_other_call` in `tests/integration/test_split_ice.py`.
- **Cost.** These streams take their memory for 47 s longer, while the stream table is under a quarter full.
