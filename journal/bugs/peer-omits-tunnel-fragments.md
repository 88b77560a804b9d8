# peer-omits-tunnel-fragments

- Found by the exports tester, a model, before release 0.4.0. Its reproducer was not kept, so the test was rebuilt from the code.
- Trigger: `fetch --peer` for a call whose tunnel packets are fragmented.
- Effect: Those packets are missing from the file, with no notice.
- Cause: The filter read the tunnel's addresses in a fragment, and the inner ones in a whole packet.
- Fix: `PeerFilter` applies the inner addresses of each first fragment to the others, in either order.
- Test: `PartialDump.PeerSelectsTheFragmentsOfATunnelByItsInnerAddresses`
- Cost: None.
