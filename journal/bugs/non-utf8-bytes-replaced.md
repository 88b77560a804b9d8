# non-utf8-bytes-replaced

Found by the clients tester, a model. `show --messages` printed a Latin-1 byte as the three bytes of U+FFFD.

**Cause.** The JSON encoder replaced invalid UTF-8.

**Fix.** The ladder has `\xNN` for such a byte. That is applied after masking, which depends on lengths.

**Test.** `MessagesShowBytesThatAreNotUtf8` in `tests/unit/api`.

**Cost.** None.
