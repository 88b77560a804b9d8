# A late DTLS retransmission is lost, or is in the next call's dump

- **Found by** the connectors tester, a model, with baresip and rtpengine.
- **Symptom.** A handshake fails, and the call ends after 14 s. rtpengine keeps the session for 30 s more, and repeats its Client Hello after 15 and
  31 s. The last one was in no dump and no gap, or in the dump of the port's next call through that relay. STUN keep-alives did the same.
- **Cause.** The pause of 16 s is longer than the 15 s after which a stream is removed, and the binding had expired too. The packet started a new stream, whose
  only candidate was the next call.
- **Fix.** An attributed DTLS or STUN stream stays for 62 s, so the packet continues it. A later call whose SDP has another port of the sender's host is
  eliminated. If the later call's own port sends the packet to that host, both calls get a gap.
- **Test.** `test_retransmission_after_a_long_pause_stays_in_its_call` in `tests/integration/test_split_ice.py`.
- **Cost.** These streams take their memory for 47 s longer, while the stream table is under a quarter full.
