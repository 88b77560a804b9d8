# Shedding for full disks froze while etcd was down

**Found by** the fleet tester, a model. 32 of 32 calls were sealed without packets. After disks were freed, 32 of 32 were shed.

**Cause.** Sniffers knew the free space only from the registrations in etcd.

**Fix.** While its view cannot follow etcd, a sniffer asks the store nodes of its pool.

**Test.** `StoreStallTest.ShedsExactlyWhileTheDisksAreFullAlsoWithoutEtcd`.

**Cost.** Without etcd, up to 10 small requests per second and sniffer.
