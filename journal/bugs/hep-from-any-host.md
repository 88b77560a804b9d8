# hep-from-any-host

- Found by reading the manual of release 0.3.0, which stated it (S3).
- Trigger: Any host sends HEP to a captured interface, with or without `hep-listen`.
- Effect: Its packets enter the dump of the call whose Call-ID they name, with addresses of the sender's choice.
- Cause: The tracker read HEP whatever its source.
- Fix: It reads HEP only from loopback, from the cluster's nodes and from `hep-sender`. Accepting any sender that is an end of the
  copied message would need no option, but that sender could still join a call through `X-CID`, or through a node that does not
  know the call.
- An unlisted sender raises `hep_unlisted_sender`, because a log line left its calls missing unnoticed.
- Test: `TransportTest.HepOfAnUnlistedHostIsIgnored`
- Cost: SIP servers that run no node must be listed in `hep-sender` before the upgrade. A sender that forges a listed source
  address is not detected.
