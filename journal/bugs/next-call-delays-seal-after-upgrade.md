# The next call on a port delays a seal after a rolling upgrade

- **Found by** `test_upgrade.py`, in about one run of ten.
- **Symptom.** A proxy lost its state 1 s before a call was cancelled, and the relay 11 s after. The call was sealed 86 s after its end.
- **Cause.** Media that a node finds on a call's port after losing its state shows that the call continues, if the call's media ran until the first
  loss of state. The proxy's loss counted for that, although the relay saw the media stop and gave the port to another call.
- **Fix.** Only the nodes that have the call's bindings count.
- **Test.** `ManifestTest.InheritedMediaContinuesACallOnlyIfItsMediaRanUntilAMediaNodeLostItsState`.
- **Cost.** None.
