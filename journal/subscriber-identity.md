# When two numbers are one subscriber

**Problem.** +32 3 555 0100 is a suffix of +1 323 555 0100, and `3235550100` is a correct form of both. A search may list too much, but an erasure may not.

| Option | Result |
|---|---|
| Equal digits only | Rejected. Gateways send national forms, so a rule would miss calls that it excludes today |
| One yes or no for all users | Rejected. For a local number, a rule must say yes, or it stores a card number, and an erasure must say no |
| Four degrees from one function: different, partial, form, equal | Chosen. Rules and holds act on all but the first. An erasure takes equal numbers, and a form unless the stored calls have another subscriber with it |

A form is the number without its `+`, without its whole country code, or after a routing prefix of three or more digits. The last counts only for numbers of at least 11 digits, because `8613235550100` is a Chinese number.

A rule's selector carries the `+` in its `key`. In its `value`, it would have made a sniffer of release 0.5.0 miss the rule during an upgrade.

**Wrong guesses.** The first audit rewrite also tried each group of digits inside a typed number, and the seeded test erased the tail of `+1 655109 58 45`. It then showed that `%2B` before spaced digits was read as a word.

**What no comparison can decide.** If only one of two subscribers has calls with a country code, their common national form counts as that one's.
