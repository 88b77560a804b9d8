# listed-call-id-not-found

Found by the contracts tester, a model. A listed Call-ID with escaped bytes was `not_found`.

**Cause.** The row's key is the hash of the original bytes.

**Fix.** A lookup also tries the unescaped form.

**Test.** `ListedCallIdFindsACallIdThatIsNotUtf8` in `tests/unit/index`.

**Cost.** A second read for such a Call-ID. Speed was not measured.
