# An undecrypted request from a peer's second host gave foreign packets and no gap

Found by the interfaces tester, a model.

**Symptom.** A pair of SBCs sets up a call from one host, and sends the BYE from the other on a connection whose key is lost. The dump had
590 packets of the next call on its ports. A call whose only SIP was on such a connection was `not_found` without an outage.

**Cause.** A decryption failure applied only to the legs with an initial INVITE between its two hosts, and to nothing if there was none.

**Fix.** A leg keeps the hops on which its dialog can continue: see [the design](../tls-dialog-routes.md). The gaps for compressed
WebSocket messages, reassembly limits and missing HEP copies had the same mistake, and use those hops too. Every failure is an outage.

**Test.** `test_split_tls_routes.py`, and `test_not_found_names_a_connection_that_was_not_decrypted`.

**Cost.** 24 bytes for each further hop of a leg. A node with a connection without a key has an outage while that sends records, even keep-alives.
