# signaling-scope-shows-credentials

- Trigger: A token with scope `signaling`, or `--no-payload`, on any call with `Proxy-Authorization`.
- Effect: The digest response is readable, which allows an offline search for the password.
- Cause: The masker knew media keys and digits, and no credential.
- Fix: `find_credentials` scans the text and not the parsed headers, so it also covers cut-off messages, `message/sipfrag` and logs in HEP. A digest keeps only
  listed parameters, because IMS adds keys (`ck`, `ik`, `auts`) that a list of secrets would have missed. Other schemes keep only their name.
  The manifest had no credential: a user ends at the colon before a URI's password.
- Not changed: `--peer` alone masks nothing for scope `media`. That peer sent or received each of those bytes, and a ticket about a refused password needs them.
- Test: `tests/unit/dump/key_masker_test.cpp`, which requires equal dumps for different secrets, at every division of the message.
- Cost: Harmless headers such as `X-Auth-IP` are masked too.
