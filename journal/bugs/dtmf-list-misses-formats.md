# `callcap dtmf` listed a long digit twice, and omitted some formats

**Found by** the connectors tester, a model, on a live cluster. A digit in two segments was listed twice, and one whose timestamp advanced in
each packet five times. Digits in RFC 2198 redundancy, with trailing zeros, or in INFO with `audio/telephone-event` or
`application/vnd.nortelnetworks.digits` were omitted without a warning.

**Cause.** An event was a payload of four bytes, identified by its timestamp.

**Fix.** An event without an end bit continues in its next segment, or at a timestamp within its own duration. Redundant blocks, several
events in one payload and the two body types are read.

**Test.** `DtmfCallTest` in `tests/unit/dump`.

**Cost.** None.
