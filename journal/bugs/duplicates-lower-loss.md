# duplicates-lower-loss

Found by the page tester, a model. If every packet arrives twice, 20% loss is reported as 11.1%.

**Cause.** The loss ratio counts duplicates as received packets.

**Fix.** A duplicate that arrived after the next packet also cancelled one loss, so that 20% showed as 0%. A bitmap of
missing sequence numbers now tells reordered packets from duplicates, and the media path does not count the latter.

**Test.** `test_duplicates_do_not_lower_the_loss`.

**Cost.** The field `StreamRecord.duplicate_packet_count`, and a bitmap of 64 bits per stream that only irregular
packets use.
