# Two calls on one media port exchanged their streams

- **Found by** the connectors tester, a model. A server used one port for all calls, and two parties were behind one NAT. If one call was
  answered while the other rang, their streams were swapped without a gap: 66 of 288 combinations, and 25 of 60 random mixes.
- **Cause.** Two rules assumed that a port has one call at a time. A later binding made the earlier call `superseded` while that call's
  stream was still undecided. And a match by host eliminated every call that matched only by port, although a private or missing SDP
  address says nothing about a party's host.
- **Fix.** `shared_port.cpp` recognizes a shared port, on which no call is superseded. A match by host must fit the call's start or end better
  than those of a concurrent call without a stream. A stream that stops with its call is no `foreign_stream` of the others.
- **Rejected.** Trusting any stream that starts with its call's answer: a silent call then took the stream of the next one in 10 of 60 mixes.
- **Tests.** `test_split_shared_port.py`. None of the tester's combinations and mixes has a foreign packet or a silent loss now.
- **Cost.** Such a stream can stay withheld until its call ends. In the 288 combinations, the packets in gaps fell from 60,885 to 49,176.
- **Open.** A stream stays withheld if no message of its call names its host, or if parties behind one NAT start and stop together. The ICE user name would identify it where ICE is used, but bindings
  do not carry it. `test_stream_from_a_host_in_no_message_of_its_call_is_complete` expects that failure.
- **False `foreign_stream`.** Two calls can overlap too briefly to show that the port is shared. A stream that stops with its own call is now
  no finding of a call that announced the port before that end (`test_last_packets_of_a_call_are_no_foreign_stream_of_the_next`).
