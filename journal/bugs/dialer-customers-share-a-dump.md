# dialer-customers-share-a-dump

Found by a tester, a model, as a regression of 0.5.0. A dialer's operator stays on one leg. The first customer was linked to it by copied media, and so had all later conversations.

**Cause.** Only the second and later partners of a leg were refused.

**Fix.** If one host originated both legs, or they have no number in common, the link waits until both legs have ended within 30 s, without another partner.

**What failed.** Linking at once and revoking the link in the index. A node stores all media of a linked call under its root leg, so the customer's audio stayed in the operator's dump (250 packets in each
of 30 variants).
A second tester showed that deferring the link of direct media withheld a whole conversation after a menu, so that link is made at once again, and a limit of 10 s split a call with a survey.
That tester also found a customer whose media is copied one way, which now counts as a partner. The rule first applied only to an established parent, which missed a customer who is dialled before the operator's answer, and an operator who is called for an incoming customer.

**Test.** `test_operators_leg_is_in_no_dump_of_its_customers`. It replaces the case of `test_second_partner_joins_after_a_transfer_but_not_on_a_dialer` that
asserted the wrong grouping.

**Cost.** A click-to-dial call, or one whose B2BUA rewrites both numbers, without a linking header is two related calls while it runs, and stays so if one party remains for over 30 s. Its forwarded payloads are stored in two blocks.

**Open.** An incoming operator's leg with the customers' caller number gives the same packets as a caller who is passed from one agent to the next, which `test_second_partner_joins_after_a_transfer` requires to be one call.
An operator's leg that is called with its first customer's number equals a callee who transfers the call and stays. Deferring every link of copied media would decide that form, but would store each call of an Asterisk in two blocks.
A link of direct media cannot wait.
