# Checking against real send times, and other repairs of the checks

## The problem

The checker knew one number about a live run, the generator's largest lateness, and allowed it for every packet. That was wrong in both directions.

- It excused real errors. After one stall of 3 s, any packet up to 3 s before a gap counted as inside it, any timestamp could be 3 s late, and a seal could take 63 s.
  Checks that ran during the traffic could not know the number, and passed 1, 5 or 100 s.
- It reported false ones. `wait_for_seal` chose among the calls of a reused Call-ID by the planned start. A tester, which is a model, found that cause.

## Options

| Option | Result |
|---|---|
| Declare every run invalid that is over some limit late | Not built. A busy machine stalls the generator, so live tests would fail for no fault of the product. It remains for runs without a log, at 1 s |
| One record for each packet | Not built. At 16 bytes each, it is 16 MB per million observations, and needs an identity for each packet |
| The largest lateness of each second | Not built. It gives no lower bound, so it cannot select a call or say that a packet came after a gap |
| Ranges of planned time with both bounds, for each thread | Chosen. A thread sends in planned order and a call has one thread, so a call's index and a planned time find the range |

A range ends when its bounds would differ by over 2 ms. The main thread writes the file, so that a slow disk delays no packet.

One run on two cores of a machine with a load of about 80 had 150 calls, a `reused_call_id` share of 0.5, and a generator that was stopped for 6 s.
Its 194,236 observations gave a log of 187 kB. The same dumps were checked three times:

| Checker | Verdict | Exact calls | Calls with foreign packets and silent losses |
|---|---|--:|--:|
| 0.5.0 | Failed | 145 | 5 |
| New, without the log | Invalid | 145 | 5 |
| New, with the log | Passed | 150 | 0 |

The upper bound gets another 100 ms, capped by the run's largest lateness, because a kernel may run the ingress hook after `send` has returned. That figure is an
assumption and was not measured. With the cap, no bound is wider than before.

The first version read the log once, at the start of a check. A check during the traffic then waits 45 s for seals with an outdated log. It is now invalid, and the harness repeats it while the generator runs.

Not changed: `HistoryChecker`, which judges the times of lookups, still allows the run's largest lateness for every call. So does the search for another call's packet in an `ambiguous` gap, which decides no live verdict.

## Failed benchmarks

A benchmark removed its cluster before it judged the report, so the logs were gone when it failed. `run_program` now collects logs, send logs, reports and wrong dumps in one
directory, and removes it unless the program fails. That covers each benchmark that starts its own cluster, without an option.

## Tests that asserted too little

An expected failure that accepts any `AssertionError` also accepts a new foreign packet. `KNOWN_ISSUE` accepts only the exception that `check_violations` raises when every violation matches the issue's pattern.
With one foreign packet added to their results, all seven cases below fail.

| Test | It now accepts only |
|---|---|
| `test_admitted_calls_are_exact_at_25_times_the_capacity` | `late_indexing`, and needless `node_down` gaps on the proxy |
| `test_media_of_a_refused_call_gives_no_other_call_a_gap` | `ambiguous` gaps on a relay. It had hidden 77 `wrong_timestamp` violations, whose examples are up to 10.2 ms off. The simulated index clocks are up to 30 ms off, and `no_clock_spread.json` has the same traffic with exact clocks and no violation. The test allows 40 ms |
| Five cases of `test_removal_gives_no_foreign_packet_or_silent_loss` | Their own calls, kind and packet count |

[The fifth review](fifth-test-review.md) asked for an exact call after two dead media nodes return. That expectation was wrong for dead sniffers: all 124 packets stay in a gap, since either node may have been the only witness
of the port's next call. It holds for nodes that were cut off, which `StreamThatStartsAfterItsCallIsAddedOnceTheMediaNodesReturn` asserts.
