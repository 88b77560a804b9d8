# Audio is stored although a rule matches a later hop

**Trigger.** A gateway or B2BUA forwards a call to a peer that a rule excludes, and its sniffer is down or cut off. Or the proxy is cut off between two attempts. Or an outside host is between two nodes, without any fault.

**Cause.** Only the call's first SIP node confirmed that its selectors had arrived, and only once. Selectors passed only between adjacent nodes.

**Fix.** A response to an initial INVITE shows that its sender has handled the INVITE. Its receiver adds an entry, which the sender confirms in an item that has its selectors. A relay does the same for each callee tag in a command,
and a node for each other node that a `Via`, `Record-Route` or `Contact` header names. Packets after an unconfirmed entry keep only their headers. All of it runs only while a rule excludes something.

| Option | Why not |
|---|---|
| Every node that is sent an INVITE confirms it | A failover from a dead gateway would cost the audio of the call |
| One confirmation for each node | It misses a later attempt of that node |
| Trust a node that has never forwarded a call | Its first forwarded call can be in the outage |
| Require a watermark of every SIP node throughout the call | One sniffer's outage would cost the audio of all its calls in progress |

**Cost.** While a rule excludes something, a call that is set up through a node whose sniffer is down has only headers, with a `not_recorded` gap.

A transfer after the answer [was fixed later](transfer-by-silent-node.md).

**Tests.** `RecordingRuleTest` and `IndirectHopTest`.
