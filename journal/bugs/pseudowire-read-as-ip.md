# Calls in some MPLS pseudowires were not found

Found by the connectors tester, a model.

**Symptom.** A call in an Ethernet pseudowire gave no dump on 0.3.0. The search for an IP packet behind unknown headers fixed that, except
without a control word and with a destination MAC address that starts with 4 or 6.

**Cause.** The hook and the decoder took that digit for an IP version.

**Fix.** Such a payload is searched like an unknown header, unless it starts with 0x45, which no unicast address does, or is IPv6 without an
EtherType at offset 12.

**Test.** `test_call_in_a_pseudowire_is_in_the_dump` and `CopiesAPseudowireWhoseMacAddressStartsWithAnIpVersion`.

**Cost.** In MPLS, IPv4 with options and IPv6 whose source address resembles an EtherType use the unmatched ring.
