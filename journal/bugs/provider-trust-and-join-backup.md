# provider-trust-and-join-backup

Found by a tester, a model. With `oidc-ca-file`, a node still trusted every CA of the system. A provider that allows one authentication method refused the token request. `join` copied a configuration with secrets to a world-readable file.

**Cause.** libcurl keeps its default CA directory beside a CA file. The request had `client_id` in its body beside Basic authentication, against RFC 6749, section 4.1.3. The copy had mode 0644.

**Fix.** The directory is cleared. Only a public client names itself in the body, and a refusal shows the provider's description. The copy is created anew with mode 0600.

**Test.** `ProviderRequestTest` in `tests/unit/oidc`, and `test_machine_joins_with_a_token_and_renews_its_certificate`.

**Cost.** None.
