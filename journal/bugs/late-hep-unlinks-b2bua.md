# A late HEP copy left a B2BUA's legs apart

Found by the signaling tester, a model.

**Symptom.** A B2BUA's outgoing hop is TLS with HEP copies that are 2 s late, and the callee answers after 1 s. The call had two
dumps.

**Cause.** The parent had to be pending when the copy was captured.

**Fix.** It has to be pending at the time of the message.

**Test.** The split case `late-hep-unlinks-b2bua`.

**Cost.** None measured.
