# split-time-step-unreported

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: The clock of a small capture steps back by 60 s during a call.
- Effect: The call becomes two dumps, with exit code 0 and no warning.
- Cause: `OrderedReader` compared only the end of each 120 KiB batch with the time already consumed, and sorted a step inside a
  batch.
- Fix: Each packet is compared with the two before it.
- Test: `ReaderTest.ReportsBackwardStepInsideOneBatch`
- Cost: A small file that concatenates captures in the wrong order now needs `reordercap`, as a large one did.
