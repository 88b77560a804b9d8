# Two forms of rtpproxy command were not recognized

Found by the signaling tester, a model.

**Symptom.** A command that ends with a NUL byte, or `R` with an unknown modifier, was missing with its reply and with no gap.

**Cause.** The check that keeps T.38 and logs from being read as commands was stricter than rtpproxy.

**Fix.** One final NUL byte is ignored, and `R` takes any two modifiers.

**Test.** `ReadsRtpproxyCommandWithTerminatorOrUnknownModifier`.

**Cost.** None.
