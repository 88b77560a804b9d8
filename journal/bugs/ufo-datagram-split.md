# A UFO datagram was cut into several datagrams

**Found by** the capture tester, a model. An INVITE of 2,000 bytes with a fragmentation offload request was in no dump and no gap.

**Cause.** The kernel sets `gso_size` for UDP fragmentation as for segmentation, and a tc program cannot read `gso_type`.

**Fix.** A frame stays whole if it starts with SIP, HEP or ng and its second segment starts with no such message. Any other UFO
datagram above the MTU, such as RTP, is still divided.

**Test.** `SegmentationTest.DatagramThatAwaitsFragmentationStaysWhole`.

**Cost.** A few comparisons per aggregate; not measured.
