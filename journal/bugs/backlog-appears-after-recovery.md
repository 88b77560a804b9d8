# A relay's backlog appears minutes after the recovery

**Found by** simulation seed 6019100, which 0.5.0 passes. An earlier build failed it too.

A relay receives nothing for an hour. It publishes its log, and a call of that hour is sealed with gaps and 21,930 packets. 270 s later, after another relay is destroyed, a new revision has 60,130:
the relay's session now starts 19 minutes earlier, and its streams are in the call. The first revision had gaps for that time.

**Open.** The cause is unknown, and so is the commit that changed it.
