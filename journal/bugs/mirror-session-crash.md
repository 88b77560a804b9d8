# A mirror write that failed at once crashed the sniffer

**Symptoms.** A checkpoint of over 256 MiB crashed the process after every restart. In one of three runs on a loaded machine, a sniffer also published nothing after 2 s without file descriptors.

**Cause.** `start_session` sends the batches that wait for the local disk. If such a write failed before it first suspended, it reset the session to which
`start_session` held a reference, and `copy_files` got a null pointer. An oversized request fails that way, and so does a connection without a descriptor.
The loaded machine supplied the rest: a slow mirror, which starts a session to another node. With the mirrors paused for 0.9 s during the fault, 3 of 6 sniffers of
release 0.4.0 crashed, and none with the fix.

**Fix.** `start_session` owns a copy of the pointer, and a large checkpoint is sent in pieces.

**Tests.** `MirrorSenderTest`.
