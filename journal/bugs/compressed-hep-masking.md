# compressed-hep-masking

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: A proxy sends compressed HEP, and a token with scope `signaling` fetches the call.
- Effect: DTMF in INFO is readable after decompression. An INVITE with an SRTP key is missing from the ladder and from
  `--signaling-only` for every token.
- Cause: The masker could not change a compressed payload, so the sniffer stored those with a key as media, and overlooked digits.
- Fix: The masker decompresses the payload, masks it and compresses it into the same size. If it does not fit, all of it is
  masked. The sniffer stores every such packet as signaling.
- Test: `tests/unit/dump/key_masker_test.cpp`, which requires equal dumps for different secrets, and
  `TransportTest.CompressedHepIsSignalingEvenIfItHoldsAKey`
- Cost: None.
