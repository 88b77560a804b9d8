# deleted-call-returns-after-proxy-move

- Found by the simulation, after the fix of `delete-erases-later-call` (seeds 9000208 and 9000393).
- Trigger: A proxy's address moves during a call, so the relay gets its last command from the standby. The call is then deleted.
- Effect: A lookup returned a sealed call with that Call-ID and no packets.
- Cause: The relay publishes the session again for the new sender, 1 ms after the last SIP message. The tombstone ended at that
  message, so the record looked like the start of another call.
- Fix: The tombstone includes the relay sessions of the next second.
- Test: `tests/simulation/plans/relay_gets_last_command_from_standby_of_deleted_call.9000208.json`.
- Cost: none.
