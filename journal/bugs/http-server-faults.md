# http-server-faults

Found by the models that reviewed release 0.3.0. 512 connections without a token locked all users out of a
node, HTTP/1.0 requests got a chunked body, and ThreadSanitizer reported a race in a node's first requests.

**Cause.** cpp-httplib used a thread per connection, always sent chunks, and had that race.

**Fix.** The node has its own server, in which a waiting connection has no thread and can be evicted
(`journal/api-connections.md`).

**Test.** `UnauthenticatedConnectionsUseNoThreadAndExcludeNoUser` and `SendsADumpWithItsLengthOverHttp10` in
`tests/unit/api`. `test_faults_thread_sanitizer.py` suppresses nothing in the server.

**Cost.** Downloads over HTTP/1.0 are buffered, up to 512 MiB together.
