# dialer-customers-share-a-dump

Found by a tester, a model, as a regression of 0.5.0. A dialer's operator stays on one leg. The first customer was linked to it by copied media, and so had all later conversations.

**Cause.** Only the second and later partners of a leg were refused.

**Fix.** If one host originated both legs, or the parent was established and has other numbers, the link waits until both legs have ended within 10 s, without another partner.

**What failed.** Linking at once and revoking the link in the index. A node stores all media of a linked call under its root leg, so the customer's audio stayed in the operator's dump (250 packets in each
of 30 variants). For the same reason one form is still open: an operator's leg that the server originates for an incoming call looks like any outgoing leg until that call ends.
A controller that originates both legs and connects their media directly (RFC 3725) is also still linked at once, because the nodes on the path would otherwise withhold that media.

**Test.** `test_operators_leg_is_in_no_dump_of_its_customers`, with an expected failure for the open form. It replaces the case of `test_second_partner_joins_after_a_transfer_but_not_on_a_dialer` that
asserted the wrong grouping.

**Cost.** A click-to-dial call without a linking header is two related calls while it runs, and stays so if one party remains for over 10 s. Its forwarded payloads are stored in two blocks.
