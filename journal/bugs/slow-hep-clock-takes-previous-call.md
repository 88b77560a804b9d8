# A slow HEP clock gave a call's media to the next call

Found by the second signaling tester, a model.

**Symptom.** A gateway's HEP copies are on time, but their timestamps are 20 s slow. The next call reuses the ports at both ends 4
s after a BYE. All 744 RTP packets of the first call were in the second call's dump. The fix of late-hep-port-reuse caused this.

**Cause.** The second call's binding was dated back to before the first call's streams, and counted as the later holder.

**Fix.** A binding carries its delay. A stream that starts within it, on both addresses of an earlier binding too, has no known
holder.

**Test.** The split case `slow-hep-clock-takes-previous-call`.

**Cost.** That stream is withheld with a gap, although 0.3.0 was exact, unless it starts and stops as the first call's copies are
captured. That shows a clock error, as in the split case `slow-hep-clock-withholds-call`.
