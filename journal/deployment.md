# Installation and operating procedures

## Problem

The package, the unit and the manual's procedures had never run, and the live cluster had seen only generated traffic.
The tests now take their commands from `docs/deployment.md`, and compare every dump with tcpdump.

## What running them found

| Procedure | Fault | Fix |
|---|---|---|
| Remove a node | `status` was healthy about 1 s after `decommission` and after a disk replacement. Following the manual, and then stopping one more node, made a sealed call unreadable | A problem is reported until segments and shards have moved |
| Empty etcd | Only running nodes wrote their entries back (found by reading the code) | Index nodes restore the others |
| Start the service | `Type=simple` reports success before the API listens, and for an invalid configuration (found by reading) | `Type=notify` |
| Scrape metrics | Checking the token needs the index, so its outage hid every node (found by reading) | A node repeats its last acceptance, for `/metrics` only |
| `check-config` | It accepted `disk-budget = 64` as bytes, `cpu-budget = nan`, `X-Foo:` as a header name, and equal listen ports | Ranges and patterns |
| Ctrl-C in `make demo` | While `ip` was blocked by other load, Python killed `cluster up` and a namespace stayed | The harness waits for the cleanup |
| `make demo` with sudo | The dump belonged to root, with mode 0600 (found by reading) | It is given to the user |

The 14 calls through Kamailio, rtpengine and SIPp were exact on the first run: 15,173 frames and no gap. The test takes
62 s, also on two cores that two busy loops share.

Two failures were limits that stay. A node that is killed in the first 0.2 s of its first start, before it is ready, has
no log to resume, and the call gets a gap. And 8 MB of HEP without SIP in 30 ms on one TCP connection made the hook stop
copying that connection, so a call at its very end was not found.

## Receiving HEP

A listener that parses HEP in the process would need a second path into the capture log, and would lose datagrams during
a restart. It was not built. `--hep-listen` only provides the sockets, and the hook captures the packets like any others.
The price is that the address must be on a captured interface, which `check-config` verifies.

## Installing test packages without their services

`policy-rc.d` prevents the start but leaves the service enabled for the next boot, and it is a system file that an
interrupted script would leave behind. No-op `deb-systemd-helper`, `deb-systemd-invoke`, `invoke-rc.d` and `update-rc.d`
in `DPkg::Path` change nothing outside one `apt-get` run. In a new Debian 12 root, none of etcd, Kamailio, rtpengine and
Prometheus was enabled afterwards.
