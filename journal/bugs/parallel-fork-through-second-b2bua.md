# parallel-fork-through-second-b2bua

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A B2BUA forks a call into two parallel legs to a second B2BUA node, which forwards each under a new Call-ID 5 ms later.
  Every INVITE has the call's icid.
- Effect: 3 dumps, expected 1; call a: 2 of 5 legs missing, 105 of 416 packets missing without a gap.
- Cause: `find_parent` in src/signaling/linking.cpp finds two candidates and requires equal `ancestry.root`. The first node's peer
  item that names the root has not yet arrived, and `link_new_leg` runs only once. `report_unlinked_leg` gives no gap, because the
  candidates' Call-IDs differ.
- Fix: The same capture already passes since 48022ca. The responsible change was not isolated.
- Test: `tests/data/split-cases/parallel-fork-through-second-b2bua`.
