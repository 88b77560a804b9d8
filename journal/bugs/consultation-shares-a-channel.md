# The parties of a consultation share a direction

**Found by** the model that fixed `long-consultation-hides-one-way`. Open. The WAV mixes them in one channel, and a party that is
silent only during the consultation gets no finding.

**Cause.** A hop has one direction, and the target's is that of the transferred call. The consultation is then between two
callees, which is no talk time.

**Attempted.** Giving the target the side of its longer conversation broke the transferred call. Dividing a hop at the transfer
was not implemented, because a stream record has its counts only for the whole stream.

**Test.** `ConsultationTest.ReportsATargetThatIsSilentOnlyDuringTheConsultation`, an expected failure.
