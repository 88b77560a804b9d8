# query-value-with-equals-sign

Found by the clients tester, a model. `from=sip:1@example.com;user=phone` searched for "phone".

**Cause.** cpp-httplib split a parameter at every `=`.

**Fix.** The server's own request parser splits at the first.

**Test.** `SearchKeepsAnEqualsSignAndRefusesAMalformedNodeName` in `tests/unit/api`.

**Cost.** None.
