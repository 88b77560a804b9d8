# Neither an index chunk nor a block was checked against its decoded content

Found by a model that read the code. No fault of either coder is known.

**Risk.** Every replica computes the same index chunk, so one asymmetry of the record coder would have destroyed all copies, and the salvage dropped such a
chunk without a loss record. A copied chunk was stored without a check of its digest. A block depends on equal floating-point results, and its
authentication covers only the encoded bytes, so another compiler or CPU could have given wrong packets.

**Fix.** The writer decodes each index chunk, and stores zstd if the result differs. A copy decodes each chunk and checks its digest. The salvage records a
chunk that does not decode as a loss. A new block ends with a CRC-32C of its tracks' headers, records and payloads. Release 0.5.0 ignores bytes after the
sections, so that needs no new version. The checksum turns wrong packets into an error; the encoder does not decode its own blocks.

**Test.** `FaultOfTheCoderGivesAChunkThatStillDecodes`, `CopyHasTheLastTimeAndIsRefusedUnlessItMatchesItsDigestInBothFormats`,
`StandaloneNodeReportsAChunkThatDoesNotDecode` and `NoBitFlipGivesOtherPackets`.

**Cost.** A block has 5 more bytes, which is 0.02% of the carrier mix. The times are from three alternating runs of `block_benchmark` on a machine with
a load average of 60, in ns per observation:

| | Before | After |
|---|---|---|
| Encoding | 226, 252, 307 | 300, 330, 371 |
| Decoding | 257, 223, 219 | 252, 260, 314 |

That is about 70 ns more to encode. Each payload is a call that depends on the previous one, so a separate XXH3 per payload may be faster. It was not, and [another change](../data-path-cpu.md) won most of the time back.

The index's cost was not measured again. By [earlier figures](../index-bytes.md), a decoding takes 120 us per call, which is 0.18 cores per replica at 1,500
calls/s. A [copy](../index-copy.md) returns from 29 to about 196 us per call for its decoding, on up to 8 threads.
