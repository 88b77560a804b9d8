# A stream that starts after its call's end is withheld in a large cluster

**Cause.** Only every sniffer together can exclude a next call on the stream's addresses, and a node [asked them](../failure-scope.md) only in one site of up to 64.

**Fix.** It asks all of them, at most once a second. A node in another site that has sent nothing else counts for this question only. Its silence neither delays other streams nor makes the asking node isolated.

**Cost, calculated.** At 1,500 calls/s, with such a stream on two nodes of 0.4% of the calls, each of 400 sniffers answers 12 requests a second. While any sniffer is silent, the stream is withheld, with a gap.

**Tests.** `StreamThatStartsAfterTheByeIsAttributedInAClusterOfSeveralSites`, `StreamThatStartsAfterTheByeIsAttributedAmongManySniffers`.
