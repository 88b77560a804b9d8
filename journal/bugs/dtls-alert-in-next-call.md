# A call's last DTLS or STUN packet entered the next call

- **Found by** the connectors tester, a model, in 10 of 60 random mixes. The packet followed the BYE by 15 ms, and the next call got both ports 0.1 s later.
- **Cause.** The tolerance for clock errors let the next call match a packet from before its INVITE, and the packet followed that call's RTP.
  On a shared port, a concurrent call could also take over the stopped sender.
- **Fix.** STUN and DTLS between the end of one call and the start of the next are withheld from both. No call takes over such packets
  within 1 s after another's end.
- **Test.** `test_last_dtls_packet_does_not_enter_the_next_call_on_its_addresses`.
- **Cost.** Both calls have a short `ambiguous` gap.
