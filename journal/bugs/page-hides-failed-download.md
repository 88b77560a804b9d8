# page-hides-failed-download

Found by a model that tested the page in a browser. A download that stalled, or failed after the user had
opened another call, gave no message.

**Cause.** The timeout ended with the headers, and the error went to a removed element.

**Fix.** The timeout covers each part of the body, and such errors appear above every page. An archive that
lacks calls has the count in its name.

**Test.** `test_stalled_download_is_reported_on_the_next_page` and
`test_archive_without_some_calls_says_so_in_its_name` in `tests/integration/test_page.py`.

**Cost.** A download fails after 12 s without data.
