# A deployment and a ticket from the manual alone

A model that had read no source or test followed `README.md`, `docs/operator` and `docs/user` at c8427fe9. The deployment and the ticket both succeeded. No statement that it used was wrong.

## What was done

`make package` built the three packages in 80 s after the build. Nine machines, each with its own network, mount and process namespaces and an overlay on `/etc`, `/usr` and `/var`, installed the .deb:
three index nodes with etcd, three store nodes, and a proxy, a relay and a gateway with only the `sniffer` role. The index nodes got certificates by hand, and the others used `join`. The machines had no systemd, so
`setpriv` ran the unit's command as the user `callcap` with its four capabilities. The unit itself, the page and the RPM were not tried.

SIPp called through Kamailio 5.6 and rtpengine, with a 503 and a failover in each call. For one call, the relay had a blackhole route to the caller.

The complaint was "+1 (312) 555-0201 heard nothing today". `search --from --on today`, `fetch --wait` and `show` gave a file of 1,741 packets from three nodes, both attempts, and the cause: "the callee's audio enters relay and does not leave it".
`audio`, `dtmf`, `stats`, `export`, `keep --number`, `delete --number`, `token revoke`, `maintenance`, `backup-index`, `audit` and `fetch --peer --no-payload` also did what the manual says.

## Missing or unclear

| Point | Correction |
|---|---|
| Nothing said where etcd comes from | `deployment.md` names the package |
| A certificate's roles include `api`, and the configuration's do not | Stated |
| Only the standalone section set the client variables, which `status` and `join-token` need | The cluster's section refers to it |
| No order of joining was given. A sniffer that precedes the store nodes raises `log_not_mirrored` | Store nodes come first |
| `join` replaces the commented configuration, so earlier edits are only in `callcap.toml.old`. Its `--site` was only in `--help` | Stated |
| SIPp left the media ports of three calls closed. Linux's ICMP rate limit is per host, so only one got `icmp_unreachable`. The other two had "Findings: none" and MOS 4.4, with the ICMP count in the hop's notes | `findings.md` says so |

## Observations about the product, not changed

- While other work stalled the machine's disk, every index write timed out and `join-token` answered `unavailable`. `status` said "healthy" seconds before and after that. It also says so with no store node.
- In that state, one error read "only 0 of its witnesses () have saved the write mark", with an empty list.
- `dpkg -r` failed in `prerm` while the node was running outside systemd. The message was not kept.
