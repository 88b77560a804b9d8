# Media from a port that only relay control names was missing

Found by the linking tester, a model.

**Symptom.** A B2BUA connects a caller to its own media port through rtpengine, so that port is in no SIP message. The packets that it sent were missing on
its node, with no gap if the call had an outgoing leg.

**Cause.** A controller ignored the SDP in its relay commands, because SIP normally has the same addresses.

**Fix.** It derives bindings from the session once a command has a local port that no SIP of the call names.

**Test.** `test_port_that_only_relay_control_names_is_in_the_dump`.

**Cost.** One address lookup for each SDP section in relay control.
