# An interface that was configured by its alternative name owned no address

Found by the capture tester, a model.

**Symptom.** All of that relay's media was missing without a gap.

**Cause.** Addresses were matched to interfaces by the label that `getifaddrs` returns.

**Fix.** The node lists its addresses with rtnetlink, and matches them by interface index.

**Test.** `InterfaceAddresses.AreFoundByAnyLabelAndInterfaceName`.

**Cost.** None.
