# Searching for any form of a number

**Problem.** `020 9873 7214` did not find +442098737214. The index had one key per number, as SIP spelled it.

| Option | Cost | Verdict |
|---|---|---|
| Convert to E.164 with a configured country | No keys | A carrier's trunks use many countries' plans and routing prefixes, and a default would still miss |
| Try every country code when searching | About 200 scans per hour searched | Too slow |
| Replace the key by the reversed number | No keys | Prefix search would need a full scan |
| Add a key of the last 7 digits | 2,875 bytes per call instead of 2,832 in `index_benchmark`, or 1.5% | Chosen |

A search scans both keys in each hour, because calls that release 0.3.0 stored have only the first. Those are still found by their exact
number. With 100,000 calls, the median cold search took 48 ms instead of 17 ms. It was not measured at a larger size. Each further number of
a call, from a Request-URI or an asserted identity, adds its own keys, which the benchmark's calls do not have.
