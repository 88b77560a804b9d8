# A HEP connection without SIP stopped being captured

**Found by** a test of the package, written by a model. After 8 MB of HEP without SIP, a call on the same connection was not
found.

**Cause.** The hook stops copying a TCP connection whose last 1 MiB had no signaling, and did not count HEP headers as such.

**Fix.** It counts them.

**Test.** `ScanBudgetTest.HepConnectionWithoutSipStaysCopied`.

**Cost.** Such a connection uses the signaling ring.
