# A silent domain with most store nodes delayed fragments

**Found by** the fleet tester, a model. Calls were short 60 s after their end.

**Cause.** A sender's retries chose encoders regardless of their failure domain, and each had to time out.

**Fix.** A retry prefers a domain that the fragment has not tried.

**Test.** `StoreStallTest.SendersLeaveASilentDomainThatHasMostNodes`.

**Cost.** None.
