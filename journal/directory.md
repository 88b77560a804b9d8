# Finding the node that has a Call-ID

## The problem

A node that saw a `Replaces` header, a parent's Call-ID or a HEP report for a call that it did not have asked every sniffer. In a simulation of
400 nodes in which 10% of the INVITEs named a parent outside the cluster, that raised the peer updates from 47 to 148 per node and second.
Every node also queued each question for every node that was down.

## Options

| Option | Cost at 1,000 nodes and 3,750 calls/s, calculated | Verdict |
|---|---|---|
| Each SIP node registers each leg with three sniffers that its hash selects | 28 more requests per node and second, also in a fleet that never asks. Every proxy gets a channel to every node that is down, and the registrations enter the checkpoints | Rejected |
| The same on a few sniffers, so that registrations share requests | Those few get 2,000 registrations a second while they capture. They need their own catch-up after an empty disk and a change of membership | Rejected |
| The index rows, which already name the nodes of each Call-ID | Nothing per call, and 9 small reads per question | **Chosen** |

The index brings replication, catch-up and shard moves with it. Its drawback is that a node's leg appears there up to 2 s late, and much
later if that node is cut off. The asker cannot know that without waiting for every node.

| For the late node | Verdict |
|---|---|
| The asker repeats each question at doubling intervals for hours | It holds 17 MB of questions per proxy in each checkpoint, and links only after up to twice the partition |
| Replicas watch for the Call-ID | The watches are lost in a rolling restart, and need hooks in the write and repair paths |
| The asker also sends to each node whose coverage lags | It must read all coverage, and 2% of the fleet gets every question |
| The asker stores the question and looks again. A node that published late reads the stored questions | **Chosen.** Only the nodes that were late pay |

Without the last step, 2 of the 7 plans in `test_directory.py` fail. A shard without a quorum falls back to the broadcast. Retrying
would need less traffic, but a site that is cut off from the index would then lose the HEP reports that it can resolve by itself.

Below 10 sniffers the broadcast needs fewer requests than the lookups, and links a returned leg 2 s sooner.

## Deletion, and the loss of the asker

A stored question had a Call-ID, tags, number suffixes and an address, which `delete` did not reach. Erasing it with the call needs a key from each
leg to its questions, and misses one that is stored after the deletion. A key derived from the Call-ID fails for a parent of which only hashes remain.
So the receiver compares keyed hashes, and the stored copy has no text. The hash is not cryptographic and a number has few digits, so this does not protect against a holder of the cluster key.

A machine that was destroyed before it stored its question left the parent without the leg. Its mirror could store the question, but only late nodes read those.
It could run a router, which would need the peer channels of the dead node. A takeover is rare, so the mirror sends one request with the open questions to each sniffer.

Erasing a question with its call has a cost of its own. A node that is cut off needs it to link its leg, and only that link deletes the leg. Without the question, that leg stays as a call
with its numbers and audio. So a question could be erased only after every sniffer has read it, which a fleet with a node down reaches no sooner than the 4 hours. It was not built.

## Wrong guesses

- Catalog entries seemed to disappear when they expire. They stay on disk for the retention, so questions needed a rule of their own.
- A test that compared `exact_call_count` with `call_count` passed with the late node's reading switched off: the simulation leaves a call
  with a violation out of both counts. The test was removed.
- The generator's new transfer through another proxy showed a loss that has nothing to do with the directory, and that the broadcast has too: while only an
  unreachable node has the replacing leg, the sealed call has no gap.
