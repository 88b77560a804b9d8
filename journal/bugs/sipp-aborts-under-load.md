# sipp-aborts-under-load

- Found by the overload test, at a load average of 140.
- Trigger: SIPp's server lacks CPU for over 0.5 s. Pausing it for 3 s showed the same in 4 of 4 runs.
- Effect: 25 to 252 of 1,000 calls timed out, and the test failed in its fixture. The product was not involved.
- Cause: The server aborted a call when a retransmitted INVITE followed its 200 OK, and then ignored the BYE.
- Fix: SIPp runs with `-default_behaviors all,-abortunexp`. Every call must still succeed.
- Test: None in the suite. With the same pause, 3 of 3 runs completed all calls.
- Cost: none.
