# "No calls match" for input that search could not answer

**Found by** the models that reviewed release 0.3.0. It appeared for a leading `*`, an IP address and an empty page with a
next-page token. `Call-ID:abc` was not found.

**Cause.** Any text counted as a number, an empty page as the end, and a pasted header needed a space.

**Fix.** Such numbers are refused with the reason, the page offers older calls, and the space is optional.

That also refused feature codes such as `*97`. A leading `*` is now refused only before 1 or 4 to 6 digits, where it is probably a wildcard.

**Test.** `NumberMatching.RefusesAnAddressAndAnInnerWildcard`, and `test_empty_page_with_a_next_page_is_not_the_end` and
`test_untidy_input_gives_no_script_error` in `tests/integration/test_page.py`.
