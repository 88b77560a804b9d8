# Frames that were lost before the hook gave no gap

**`rx_dropped` on a mirror port.** Some drivers and the kernel's receive queue count lost frames only there. The node ignored the counter, because the kernel also adds each frame
that no protocol handles, such as a BPDU every 2 s. Subtracting a count from the hook was rejected: the hook cannot tell which frames have a handler, so handled ones would hide
real drops. A packet socket for all protocols does not count as a handler once a tc program is attached. The node therefore binds a discarding socket to each EtherType. Closing one took 44 ms
on a loaded machine, which delays a restart, so only ten types are bound in advance and the others when they first appear.

**XDP.** A program can consume any frame, and the node cannot tell which. Its time is now a loss, unless `allow-xdp` is set.

**A tcx program that came and went.** The kernel counts the changes of each tcx list. More changes than the lists differ by are a loss, also across a restart. That includes programs
behind the hook, whose position is unknown afterwards.

**Tests.** `MirrorPortTest.FrameThatOnlyRxDroppedCountsIsALoss`, `FramesThatTheKernelHasNoProtocolForAreNoLoss`, and `OtherProgramsTest`.

**XDP below an interface, or between two checks.** The node also checks the parent of a VLAN or macvlan, also in another namespace, and the ports of a bond or bridge. It reads the rtnetlink notifications,
which show a program that netlink attached, however briefly.

**What cannot be decided.** In one execution an XDP program drops a frame and is removed, and in the other the network loses that frame. If the process was stopped meanwhile, or a BPF link attached the program
between two checks, the kernel's state is then equal: on Linux 7.3, a link gave no notification, and netlink one each for attaching and detaching. The same holds if notifications overflow, and before Linux 6.6 for a tc filter
that comes and goes while the process is stopped. These options were rejected by reading:

| Option | Why not |
|---|---|
| A pinned tracing program on `bpf_prog_change_xdp`, or the counter of BPF link ids | Neither names the interface, so any container's XDP would give every call on the machine a gap |
| Holding the XDP slot with a program that passes everything | It would block the operator's own programs, and change the receive path of the calls |
| The interface's packet count against the hook's | GRO merges frames, and drivers differ in whether they count a dropped one |
| A gap at each restart | It would end the loss-free restart, for every call |
