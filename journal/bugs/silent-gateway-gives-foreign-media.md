# A call's audio went to the port's previous call while a gateway's sniffer was silent

Found by the history tester, a model.

**Symptom.** A call came through a proxy without Record-Route, and had its media on a third node. The gateway's sniffer was cut off at the BYE. The next
call went directly to the gateway and got the same port. The first call's dump had all its RTP, up to 578 packets, and neither call had a gap.

**Cause.** The media node had one binding from the proxy and one from the gateway. Either sender's watermark counted as proof that the call still held
the port, although the BYE never passes that proxy.

**Fix.** A binding states that its sender forwarded the INVITE without adding a Record-Route. After its first 0.5 s, it confirms nothing if another sender
has an equal binding. The media node then asks that sender for its watermark. That alone failed the tester's sweep: if the partition precedes the first call,
the gateway's binding never arrives. So the proxy also names its adjacent node, whose coverage a stream needs if it starts over 3 s after the binding.
Periodic watermarks from gateways were rejected, because their
number grows with the square of the cluster size.

**Test.** `BypassedProxyTest`. All 12 calls of the tester's script are exact after a partition, and have no foreign packet after a reboot.

**Cost.** Two fields in peer updates, which a proxy of release 0.3.0 does not set. In such a call, a stream that starts late waits for one watermark request.
