# callee-tag-in-relay-command

- Found by testers, all models, on release 0.3.0 (P1).
- Trigger: The callee hangs up, so Kamailio's ng `delete` has only the callee's tag. `play media` does the same.
- Effect: The command became a second call with the same Call-ID, and `fetch` exited with 6, in 603 of 603 such calls.
- Cause: A leg's id was the Call-ID and the command's `from-tag`, whichever party that tag named.
- Fix: Each leg also has its callee tags as aliases, and a command belongs to the leg that has seen its tag (docs/correlation.md,
  Relay control).
- Test: `tests/data/split-cases/rtpengine-callee-bye-second-dump`, and the recordings `callee-bye-duplicate-call` and
  `ng-play-media-missing`
- Cost: One index entry per callee tag.
