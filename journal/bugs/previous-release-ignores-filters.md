# During an upgrade, the client output audio and calls that its options excluded

**Found by** the operator tester, a model. With one of three API nodes upgraded, 8 of 12 runs of `fetch --no-payload -o -` wrote the audio,
and 8 of 12 runs of `search --number` listed and exported the calls of all numbers.

**Cause.** Release 0.3.0 ignores unknown query parameters. A search had no check for that, and a download checked only after it had
written the body.

**Fix.** Nodes send the header `Callcap-Api-Revision`. If a request has a parameter or resource that 0.3.0 lacks, the client treats an answer
without that header as a failure of the node, before it uses the body, and tries the next node. That also covers 0.3.0's 404 for
`dtmf` and `--withheld`, and its 409 for `--provisional`.

**Test.** `ClientFailoverTest.SkipsANodeOfThePreviousReleaseThatWouldIgnoreAParameter`.

**Cost.** One header per response. Other programs must check the header themselves.
