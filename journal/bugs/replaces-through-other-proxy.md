# An INVITE with Replaces was not linked if it passed other nodes than its dialog

Found by the connectors tester, a model.

**Symptom.** Behind proxies that share the load, a transfer gave two dumps without a gap.

**Cause.** A node looked for the dialog only in its own table.

**Fix.** It sends the header to all nodes, and one that knows the dialog links the leg. The dialog counts if it was in progress when the INVITE was sent, because its BYE follows at once.

**Test.** test_split_replaces.py, and the tester's script on a live cluster.

**Cost.** One item to every node for each such INVITE. Older releases ignore it, and so does a node that gets it over 40 s after the dialog's end.
