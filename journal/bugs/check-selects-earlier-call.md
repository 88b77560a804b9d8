# The simulation reported a foreign packet in a correct dump

**Found by** a simulation sweep, seed 5012571. A dump had four relay commands of an earlier call with the same Call-ID.

**Cause.** The check was wrong. A blackout hid all of both calls except the earlier one's last commands, 0.2 s before the later call. The dump was
that of the earlier call, and had no other packet. A manifest without numbers was assigned to a call by its start, and the clock tolerance after a blackout exceeded 0.2 s.

**Fix.** Within that tolerance, the packets decide. A manifest is another call's only if all its packets are that call's, and it is then checked as that call, which it
was not before. A dump with packets of both calls fails the checks of both. An unsealed manifest has no dump, so within the tolerance it does not count as "found".

**Test.** The plan `earlier_use_of_call_id_ends_just_after_blackout`.

**Cost.** None in the product.
