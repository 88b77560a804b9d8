# notify-after-bye

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: After a blind transfer, the final NOTIFY of the REFER comes 45 s after the BYE.
- Effect: It and its response are in no dump, with no gap.
- Cause: A node removed a leg 40 s after its last message, although the subscription keeps the dialog alive (RFC 5057).
- Fix: The leg stays until the subscription ends or expires, for at most 1 hour, and `split` waits as long. The seal is not
  delayed, so a cluster gives the call a new revision.
- Test: `tests/data/split-cases/notify-after-bye`
- Cost: One field in `LegRecord`. A transferred leg without a final NOTIFY occupies the leg table for 5 minutes, or for its
  `expires`. An outage over 37 s after the BYE can still hide that NOTIFY with no gap.
