# output-replaces-link-or-descriptor

Found by the clients tester, a model. `fetch -o /dev/stdout >> FILE` replaced FILE, and `-o` replaced a
dangling symbolic link.

**Cause.** Only links to existing files were followed, and then renamed over.

**Fix.** All links are followed, and a path that names a descriptor is appended to.

**Test.** `FollowsADanglingLinkAndAppendsToAnOpenDescriptor` in `tests/unit/client`.

**Cost.** None.
