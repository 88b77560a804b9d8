# mirror-port-reordered-fragment

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: A mirror port receives a tunnel such as ERSPAN, and a later IP fragment of a tunnel packet arrives before the first.
- Effect: The fragment is discarded with no gap, and the packet is incomplete.
- Cause: Only the first fragment has the inner addresses. Without it, `DirectionFinder` judged a fragment by the tunnel's
  addresses, or by an old packet with the same IP ID, and took it for another machine's.
- Fix: Such a fragment passes with an unknown direction, and `IpReassembler` joins it with the first one. A first fragment speaks
  for its IP ID for only 20 ms.
- Test: `MirrorPortTest.KeepsATunnelFragmentThatPrecedesTheFirst` and
  `MessageExtractorTest.JoinsFragmentsOfUnknownDirectionWithTheFirst`
- Cost: Reordered fragments of other machines enter the capture log and wait for 1.5 s, but are in no dump.
