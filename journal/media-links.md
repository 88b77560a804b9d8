# Linking legs by their media

## Problem

At default settings, Asterisk and SEMS put nothing in the outgoing INVITE that names the incoming one. All nine recordings without a usable header were split.
Asterisk keeps the RTP timestamps in every mode, rounded down to a multiple of 8 when it rewrites the header. That is a whole millisecond, which its transcoders
pass on. The conversion between clock rates follows from that, and is tested only on generated packets.

## Options

| Option | Result |
|---|---|
| Use the origins that the copy detector finds | It sees equal payloads only, so it misses transcoding. Its matches are wrong for identical recordings. It is kept as the weaker evidence |
| Index every received timestamp | Not built: it adds work to each packet of every relay |
| Compare the latest timestamp of all streams at a tick | Chosen. It has no state, so checkpoints and replays are unchanged, and it runs only while the node has a sent leg without a parent |

A tick can fall between a packet and its copy at every sample, because both repeat every 20 ms. So the input may lead by whole frames.
The legs are those that hold the two ports in the node's own SIP. Attribution's verdicts would come seconds later, and a bridge is a fact about ports, whoever sends.

## Chance matches

These are estimates. A timestamp matches 8 values at each of up to 11 offsets, so one direction matches by chance with a probability of about 2^-25.5. A gateway with 2,000
originated and 2,000 received calls has 4 million pairs at a time, so one direction alone would link some. Both directions give 2^-51 for a pair. Hence a link needs two
random values, or one and varying payloads in both directions. Repeated samples would add nothing, because two timestamps that match once advance together.

Values that are not random are excluded one by one: timestamps near 0, two inputs with one clock or one SSRC, and an SSRC that another port of the host has received.

## What was wrong at first

- An outgoing leg was linked to the previous call on its ports, whose BYE was in a late HEP copy. Two seeds of test_split_random_hep.py showed it. A leg known from HEP now needs current copies.
- Direct media behind a proxy was not linked in a single capture file. The rule read the proxy's hop, and skipped every leg that some host had forwarded.

## Evidence

All recordings with distinct audio are exact. SIPp's identical streams stay four dumps with gaps and `related_calls`. 1,040 seeds of
`test_removed_packets_never_link_unrelated_calls` linked no unrelated calls.

## Limits

The first two unrelated calls that play the same two recordings with random headers, crosswise and within 0.1 s in both directions, have the packets of a bridge, and are linked.
A B2BUA whose media is on another node, or on one port for all calls, is not linked by media.
