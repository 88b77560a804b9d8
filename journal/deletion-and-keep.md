# Deletion and keep with late records

## Problem

A call is several rows, and its records can arrive hours late. Three of 20,000 simulated seeds showed a deleted call again: through a
refusal that a node published after the tombstone's range, or through a leg under the callee's tag. Reading the code showed two more faults. A lookup answered
`not_found` from a tombstone that only one replica had, so that the next quorum could return the call. And a deletion that failed after
the root leg left the other legs, while repeating it answered `not_found`.

Packets that reached a kept call later expired, and the simulation avoided that by keeping only calls without gaps.

## Deletion

- **Delete the root leg last.** A user who knows the call by another leg's Call-ID has the same problem.
- **Delete every leg that is linked to a tombstone.** A leg can have links to two calls, so this could erase a call that nobody deleted.
- **List all legs in each tombstone.** Its size is quadratic, and a call may have 20,000 legs.
- **List the parent and children.** Chosen. The legs form a tree, so a reader reaches a tombstone from any leg, and writes the missing ones
  before it answers.

Records after a tombstone's range are hidden but not erased, because the INVITE of a new call may still arrive and claim them.

The simulation accepts `not_found` after a deletion that failed. That is sound, because it then treats the deletion as confirmed, and any later
answer with the call is a violation.

## Keep

- **Never expire a segment that a kept call refers to.** One late block would hold a whole segment.
- **Scan all kept calls periodically.** The cost grows with their number, although almost none changes.
- **Let the sealer do it.** Chosen. A late record already makes its leg unsealed, which is durable and on three replicas. The leg now stays so
  until its blocks are copied. A store node makes the copy, because an index node has the keys and must not also read the blocks.
