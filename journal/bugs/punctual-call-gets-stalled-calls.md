# After one HEP stall, a complete call gets the packets of the calls in the next

- **Found by** a tester of the fixes, a model, with `split`, in 6 of 6 inputs. The fixes of [late-hep-reused-call-id](late-hep-reused-call-id.md) and
  [shedding-never-ends](shedding-never-ends.md) caused it.
- **Symptom.** A device had a constant Call-ID and From tag, behind a B2BUA with `X-CID`. After a stall had shed some calls, a later punctual call got the
  packets of two or three calls in a second stall.
- **Cause.** Not traced. It ended when the estimate of the delay for each leg was deleted.
- **Fix.** Each call keeps the time of its last setup, and each INVITE is compared with all of them. See [outages](../hep-outages.md).
- **Test.** `test_split_repeated_hep_stalls.py`.
