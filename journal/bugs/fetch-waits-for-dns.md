# fetch-waits-for-dns

Found by the clients tester, a model. One URL whose DNS lookup hung delayed `fetch` by 10 s. Queries waited 2
s for a silent node, and a 502 of a reverse proxy ended the failover.

**Cause.** The request joined a thread that was in `getaddrinfo`. Queries had their own delay, and only 503
counted as a failure.

**Fix.** The lookup runs on a detached thread. Every GET tries the next URL after 100 ms or any 5xx, and only
a timeout doubles that delay.

**Test.** `test_fetch_does_not_wait_for_an_unanswered_dns_lookup` in `tests/integration/test_clients.py`, and
`SkipsAReverseProxyWithoutItsNode` in `tests/unit/api`.

**Cost.** A query that takes over 100 ms runs on several nodes, with an audit entry on each.
