# An API node stalls when it takes over the holds and erasures

**Cause.** It started the first pass of every open action at once, and each pass searches the whole retention.

**Fix.** Two passes run at a time, the longest overdue first. An action that is under 10 s old, or has just changed, starts at once.

**Measured.** With 500 holds, the slowest request after a restart took 1.07 s before and 0.03 s after, in one run each on a loaded machine. No test asserts it, because it is a latency.
