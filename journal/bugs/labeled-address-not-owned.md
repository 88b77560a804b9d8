# An address with a label was not registered

Found by the sniffer tester, a model.

**Symptom.** Media on an address with the label `core-vip` was missing without a gap.

**Cause.** Addresses were matched to interfaces by the label that `getifaddrs` returns.

**Fix.** The node lists its addresses with rtnetlink, and matches them by interface index.

**Test.** `InterfaceAddresses.AreFoundByAnyLabelAndInterfaceName`.

**Cost.** None.
