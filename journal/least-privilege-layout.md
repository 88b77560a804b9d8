# Testing in the layout that a carrier deploys

## Problem

Every cluster of the tests gave each node `http-listen`, and nearly every sniffer the store role. Such a node may write any index row, so the
access policy never refused anything. A node with only the sniffer role stopped publishing after one ordinary call, and no test could see it.
Such a node also had no `/metrics` or `/readyz`, so an operator had to choose between monitoring and least privilege.

## The metrics address

| Option | Outcome |
|---|---|
| Verify tokens, as the API does | Tokens are index rows. A sniffer that may read them is no longer least-privileged |
| Accept only the admin token, whose hash each node has | Prometheus would hold the one token that can delete calls |
| Plain HTTP | It needs a second server and a second scrape job |
| **HTTPS with the node's certificate, and no token** | Chosen. One scrape job covers both kinds of address, because the header is ignored. Metrics are counters and hold no data of a call |

## The tests' layout

- `cluster up` gives a node with interfaces only the sniffer role, and the API only to index nodes. Another node's URL is its metrics address, so readiness checks work as before.
- In the fault tests, each voice machine's store role moved to a store node of its own. The number of store nodes, and so the stripe width, is the same as before. Where a fault hit
  a sniffer that also stored, it now hits a sniffer and a store node. A `peer_refused` alert fails a test.
- The simulation's seeds and saved plans are regression inputs, and another node changes every later random number. `--dedicated` therefore converts a plan after it is drawn, with
  random numbers of its own. The first 150 converted seeds had no violation and no refusal.

## What starting every benchmark found

| Program | Fault |
|---|---|
| `bench.scale` | All its nodes shared one certificate, and a node now needs one for its own name |
| `fit_g711_model` | The packages of its voices were in no list |
| `bench.system.long_call` | It exited with 0 after a failed check |
| `tests/audit` | `missed_finding` on a healthy cluster. Both sides were wrong |

The audit's relay that "ignores a re-INVITE" sent to the caller's *new* port from the answer on, which no relay can know. It now keeps sending to the old port.
The product waited 10 s before it reported audio to an old port, because a party that changes only its source port may still receive there. That doubt does not apply once the party has
announced another address in SDP, so the usual 2 s suffice then. The audit's limit is unchanged.

## The generator

- New features come last in the list and take no random number while their share is 0. Two tests drew one number per feature, and now draw for the earlier features only. The captures of three
  existing scenarios have the same digest as before.
- With `concurrent_calls` of 10,000, the calls that hold ports peak above the 10,600 of one address: 7 of 12 seeds were refused. A wider range from the start would have changed the ports of
  existing seeds, so an address takes ports below 20,000 only when it has no other.
- Encoding each stream of the carrier mix would cost 60 to 85 µs per packet. A stream instead continues with another clip of the same content, at a new gain and offset.
- Asterisk's RTP and its re-INVITEs are compared with recordings. Its RTCP is modelled as a sender report every 5 s, and is not compared.
