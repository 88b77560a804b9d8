# A deletion leaves two kinds of unreachable data

Both are open, and neither can be read through the API.

**A leg that starts after the deletion** is hidden, and stays in the index files until it expires. The operator tester, a model, found it.
Its parent may be a later call with the deleted Call-ID whose INVITE is not indexed yet, so erasing it could erase that call. A fix
must wait for the coverage of every node that could have seen that INVITE. `IndexKnownIssueTest` has the case.

**The blocks of a kept call** lose their keys, but their space is never freed. A model that reviewed release 0.3.0 found it. A permanent
segment has the blocks of several calls, and nothing counts the references to them. A wrong count would destroy kept calls, so this
was not attempted. `NodeKnownIssueTest` has the case.
