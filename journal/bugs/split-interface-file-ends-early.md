# split-interface-file-ends-early

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: One of a node's two files ends early, or continues in `core.pcap1`.
- Effect: 690 of 980 packets are missing with no gap, and the manifest reports lost audio.
- Cause: `InputCoverage` kept one time range per node, and only one file per interface was read.
- Fix: It keeps one range per address. Numbered files are read, and a second file in another format gives a warning.
- The SIP tester, a model, then found that a missing or empty file between two numbered ones gave no gap
  (split-rotated-file-missing). It now gives a warning and a `damaged_input` gap.
- Test: `tests/integration/test_split_coverage.py`
- Cost: Packets that the network drops after an interface's last packet give a gap instead of a finding, because the files cannot
  tell the two apart.
