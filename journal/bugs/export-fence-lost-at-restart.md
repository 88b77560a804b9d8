# `export --follow` misses a call after two replicas restart

**Trigger.** A call's record is on one isolated replica, a follower passes its time, and both other replicas restart before or just after they get it.

**Cause.** The fences, and the list of records to write again, were only in memory.

**Fix.** A read raises the fence in the tables and then in the journal, before it is answered, so a replay finds the same records late. A late record has a key in the batch that stores it, until its row has a later version.
Each page of an export costs one journal write on each replica.

**Wrong guess.** A new replica seemed to need the fence of its peers. It needs none: a shard moves only while its staying replicas are current.

**Test.** `LateRecordTest`.
