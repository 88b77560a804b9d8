# The length of the manual

## Problem

The manual had 57,700 words in 33 pages, beside the formats. Most were lists of the code's special cases, in which a user could not find what to do about a gap, and an operator had to read
the design to size a machine. The aim was about 24,000 words, in parts by reader.

## Options

| Option | Result |
|---|---|
| Move the lists of special cases beside the code | Rejected without a trial. The same text would still have to follow each change of a rule, which the tests of `attribution`, `signaling` and `findings` already record |
| Write each page again from its example, and keep reasons, limits, formats, methods, upgrade steps and every name that appears in an answer | Chosen. The user part went from 8,300 to 5,800 words, the operator part from 13,900 to 9,900, and the design part from 26,300 to 8,900 |

The pages on tests stay as they were, in `docs/development`, because they hold the methods and the checker's exemptions. The figures and comparisons of release 0.4.0 are in [their own file](figures-of-0.4.0.md).
Commit c072c86d has the complete lists of special cases.

`test_manual_links.py` checks every link and anchor, because the move broke most of them.
