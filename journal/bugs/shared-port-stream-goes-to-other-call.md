# On a shared port, a stream went to a call that ended as it stopped, or to an unanswered offer

- **Found by** a tester of the fixes, a model, in 3 of 400 random mixes. The fix of [single-port-server-swaps-calls](single-port-server-swaps-calls.md) caused
  the first form and missed the second.
- **Cause.** A stream that stopped with a call counted as its only one, even beside that call's own. A sender that stopped 0.3 s after its own BYE did
  not count as stopping with it. An offer was not compared with concurrent calls at all.
- **Fix.** A call with a stream of its own gains nothing from the end of another. Both calls get the same 1 s of reaction time. An offer yields like a match by host.
- **Tests.** `test_sender_that_stops_with_another_call_stays_out_of_it`, `test_unanswered_offer_does_not_take_the_early_media_of_another_call`. None of the
  tester's 800 mixes fails now.
- **Failed attempt.** Comparing with every call that held the port when the run started withheld a sender that continued into its next call, in the
  simulation's plan 710946. Only calls that released it in the last second count.
- **Cost.** In 240 other mixes on shared and reused ports, the packets in gaps rose from 31,186 to 33,220.
