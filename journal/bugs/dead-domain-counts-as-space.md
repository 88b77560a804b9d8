# The free space of a dead failure domain prevented shedding

**Found by** the fleet tester, a model, by reading. With one of three domains dead and another full, nothing could be stored and nothing was shed.

**Cause.** `is_pool_full` used each node's last registration, which outlasts the node.

**Fix.** While any store node is nearly full, a sniffer polls the store nodes, and ignores the space of one that has not answered for 20 s.
If the answering nodes would be too few even with empty disks, the sniffer is probably cut off itself, and it keeps capturing to its log.

**Test.** `StoreStallTest.SpaceOfADeadDomainDoesNotPreventShedding`.

**Cost.** Up to 10 requests per second and sniffer while a disk is nearly full. A sniffer that alone cannot reach a domain can shed needlessly.
