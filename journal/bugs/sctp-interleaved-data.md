# sctp-interleaved-data

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: SIP over SCTP uses I-DATA chunks (RFC 8260).
- Effect: 0 dumps, expected 1; call a: no dump.
- Cause: `parse_sctp_chunks` in src/protocol/sctp_buffer.cpp reads only chunk type 0. There is no warning.
- Fix: I-DATA chunks are reassembled by stream and message identifier.
- Test: `tests/data/split-cases/sctp-interleaved-data`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
