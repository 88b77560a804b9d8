# Which evidence links two legs

## Problem

Release 0.4.0 linked a copied value with fewer than two equal numbers if the value looked generated, or if the host seemed to forward the
answer and the end within 0.1 s. Both are only usually true. Seven strict expected failures showed their cost, six of them merges of two calls with a constant.
In the other direction, a B2BUA that left no link gave two dumps without a gap: 185 of 200 recorded Asterisk calls were split.

## Options

| Option | Result |
|---|---|
| Keep the forwarded outcome, and tighten its windows again | Not built. Two executions with equal captures exist for any window (bugs/constant-header-with-common-number.md) |
| Link by references, by copied values with both numbers, and by declared headers | Chosen. All merges disappeared. In its first run, 39 of 1,021 capture-file tests failed otherwise, nearly all as splits with gaps |
| Give every parentless sent leg a gap | Only on a node with `link-header`. Elsewhere it would mark every call that a gateway originates |

`linking::decide_parent` is the pure decision, and `parent_search` collects its facts. `forwarded_outcome` is gone.

## What was wrong at first

- I took a copied `X-CID` for a mere value. On the second of two B2BUAs it names the Call-ID of the parent's root, which the node knows from the first.
  That is a reference, and `root-call-id-through-sbc-twice` is exact without an option.
- One number within 0.5 s gave gaps on any host. In a carrier-test round of 2,500 calls without a B2BUA, that marked about 40 calls of gateways with a shared caller id.
- I removed the rule that withdraws the gaps when a leg with the From tag of an established call outlasts that call. A gateway with a constant tag then had gaps in
  calls that were exact. The rule is back. It uses times only to remove a doubt, and never to link.

## Gaps for numbers

Both numbers on one host in opposite directions are not ordinary for unrelated calls, so they give gaps. One number is ordinary for a shared caller id, so it
counts only with `link-header`, or on a host whose legs media has linked.
A leg that the host has itself sent is no candidate, because a load generator can also answer its own calls.
The gaps and `related_calls` have one key, and a later link voids them.

**Two executions with equal captures.** A host receives an INVITE, sends one with another number and no common value, and both fail. It is a B2BUA
in one execution and a gateway in the other. Only `link-header` tells them apart, and it gives the gap only to the sent leg, because nothing names the received one.

Without the option, both legs now name the host in `possible_b2bua_nodes`. It needs two times for each host, and no search for candidates. A gap or a possible gap was rejected,
because nearly every call of a two-way gateway would have one. So was `related_calls`, which would list all the calls that the gateway has in progress.

## A named parent that no sniffer finds

The parent's node may be destroyed, or have removed the leg before a partition ends or a click-to-dial server tries again. The node of the new leg therefore publishes the hash of the named
Call-ID. When the index reads that leg, it reads the Call-ID's rows too, and writes a RELATED link to both if the named leg was in progress or had ended within 5 minutes.
It does not join them, because it lacks the sniffer's evidence against a constant or a reused Call-ID. A leg whose parent is outside the cluster costs one more range read for each evaluation.

## Cost

Legs that share only an undeclared header and fewer than two numbers are separate calls with gaps, unless media links them. Three recorded cases need
`--link-header` now. Each received INVITE has up to two more index keys.
