# A B2BUA without a sniffer split a call despite `X-CID`

**Found by** the connectors tester, a model. A call left one proxy for an outside B2BUA and returned to the same or another. It was two dumps without a gap.

**Cause.** Only the sender of an INVITE searched for its parent.

**Fix.** The node that receives such an INVITE from outside searches for the named Call-ID among the calls that it sent outside, and otherwise asks all
nodes. A Call-ID can be a constant, so the numbers must confirm it, or both legs get a gap.

The linking tester, a model, found that a pause of either sniffer still split the call. A node now keeps the item until it has read its own packets up
to that time, and accepts a parent that has ended since. For that, an ended proxied leg keeps one index entry.

**Test.** `test_split_outside_b2bua.py`.

**Cost.** One item to every node for each INVITE from outside that names a Call-ID which its receiver lacks. If a carrier puts `X-CID` in every call,
each node reads one more item per new call; not measured. Nodes of release 0.3.0 ignore the item.
