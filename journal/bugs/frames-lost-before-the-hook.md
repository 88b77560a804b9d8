# Frames that were lost before the hook gave no gap

**`rx_dropped` on a mirror port.** Some drivers and the kernel's receive queue count lost frames only there. The node ignored the counter, because the kernel also adds each frame
that no protocol handles, such as a BPDU every 2 s. Subtracting a count from the hook was rejected: the hook cannot tell which frames have a handler, so handled ones would hide
real drops. A packet socket for all protocols does not count as a handler once a tc program is attached. The node therefore binds a discarding socket to each EtherType. Closing one took 44 ms
on a loaded machine, which delays a restart, so only ten types are bound in advance and the others when they first appear.

**XDP.** A program can consume any frame, and the node cannot tell which. Its time is now a loss, unless `allow-xdp` is set.

**A tcx program that came and went.** The kernel counts the changes of each tcx list. More changes than the lists differ by are a loss, also across a restart. That includes programs
behind the hook, whose position is unknown afterwards.

**Tests.** `MirrorPortTest.FrameThatOnlyRxDroppedCountsIsALoss`, `FramesThatTheKernelHasNoProtocolForAreNoLoss`, and `OtherProgramsTest`.

**Not covered.** An XDP program that lasts under 0.5 s, runs only while the process is stopped, or is on the parent of a VLAN interface. Before Linux 6.6, a filter that comes and goes while the process is stopped.
