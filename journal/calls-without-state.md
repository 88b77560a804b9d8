# The end of a call that no node remembers

## Problem

In the upgrade from 0.3.0, every sniffer restarts without its calls. The index sealed such a call 55 s after its last evidence, in two
observed cases 2 s and 7 s before its BYE.

## Options

- **Read the checkpoints of 0.3.0.** That avoids the gap too, but needs a second decoder for every class of the engine.
- **Wait for the BYE,** which a node reports also without state. A call without a BYE would be sealed after 4 hours instead of 60 s.
  Chosen for calls on hold or without captured media, which have that timeout anyway.
- **Report the ports whose RTP was running at the restart.** Chosen for the other calls. A relay with 3,000 calls adds an estimated 400 KB, which in its
  ordinary coverage row would slow every lookup of that day. It is therefore in a separate row, which decides only when a call is sealed.

After an outage of over 2 s, the port may belong to a call that started meanwhile, so the report is ignored.
