# Single sign-on

## Problem

Tokens never expired and named no person. Any API node may get any request, and the provider may be down during an incident.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What authenticates a request | The provider's token, verified each time; or a token of callcap's | The latter. Scopes, revocation and the audit log already exist for it, and it works without the provider |
| Where a sign-in in progress is kept | The catalog; a node's memory; the browser | The browser has the code verifier, and the state and nonce are hashes of it. A request without a token then writes nothing, and another node can finish the sign-in |
| `callcap login` | A loopback redirect; the device grant; approval on the page | Approval. A loopback redirect fails over SSH, and each of the first two needs more settings at the provider |
| JOSE library | libjwt 1.10 reads no JWK. Rhonabwy brings GnuTLS, Ulfius and libcurl | cjose, which Apache's mod_auth_openidc uses. It needs only OpenSSL and Jansson |
| Discovery and keys | A cache; or a request for each sign-in | Requests. Sign-ins are rare, and a rotation of keys needs no code |
