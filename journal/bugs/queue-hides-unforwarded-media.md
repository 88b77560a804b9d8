# One-way audio after a long wait in a queue has no finding

**Found by** a model that tested the fixes. A PBX plays music for 30 s, bridges an agent for 20 s with the same SSRC, and sends the
agent nothing.

**Cause.** Most of the PBX's output was its own, so the whole hop counted as its own audio. The PBX was then the caller's endpoint,
and the agent, who got no audio, counted as a fork that had lost to it. A transcoding PBX hid the fault after a wait of any length.

**Fix.** An output carries another party's audio while an input runs that is mostly copied to it, or that has another codec and gets
no packet back. A node's output is no fork of an answered leg that it receives.

The variants showed a false `media_not_forwarded` for a transferor that still sends while the target rings. That time no longer counts.

**Test.** `test_unforwarded_audio_is_found_after_music_with_the_same_ssrc` and `test_transfer_without_a_signaled_hold`.

**Cost.** Audio that a B2BUA drops only while it calls a further party has no finding.
