# After one HEP stall, a complete call gets the packets of the calls in the next (open)

- **Found by** a tester of the fixes, a model, with `split`, in 6 of 6 inputs. The fixes of [late-hep-reused-call-id](late-hep-reused-call-id.md) and
  [shedding-never-ends](shedding-never-ends.md) caused it.
- **Symptom.** A device had a constant Call-ID and From tag, behind a B2BUA with `X-CID`. After a stall had shed some calls, a later punctual call got the
  packets of two or three calls in a second stall.
- **Cause.** Not diagnosed, for lack of time. The fixes stay, because such calls mixed in 98 of 224 random scenarios without them, and in 43 with them.
- **Test.** `test_split_repeated_hep_stalls.py` expects the failure.
