# A double click removed two rules, and a retry ignored the privacy boxes

**Found by** a tester (a model) in a browser.

**Cause.** The first click moved the next rule's button under the pointer, and a button was disabled only during its request. The export's retry kept the parameters of the first attempt.

**Fix.** No action button takes the second click of a double click. The rules stay inert for 0.7 s after a removal, and adding a rule clears its value. A retry reads the boxes again.

**Test.** `test_double_click_adds_or_removes_one_rule` and `test_retry_of_an_export_obeys_the_present_privacy_choices`.

**Cost.** None.
