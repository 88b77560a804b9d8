# A silent gateway with a host name in its Contact gave foreign media

Found by a model while it fixed `foreign-media-behind-two-proxies.md`.

**Symptom.** That bug remained if the gateway's Contact had no IP address of its node.

**Cause.** The outer proxy cannot name the gateway, so the media node did not wait for its watermark.

**Fix.** The media node needs the coverage of the nodes that any equal binding names. If each of those is off the route itself, as behind a host without a
sniffer, it needs that of every sniffer that it knows (`attribution/dialog_route`).

**Test.** `OffRouteVariantTest`. On a live cluster, calls behind two proxies, and behind a proxy and an outside host, had foreign media before the fix and were exact after it.

**Cost.** In the last case, a stream that starts over 0.5 s after its SDP causes a watermark request to each sniffer of the site, at most once per second,
and is withheld while any of them is silent. A media node that sees the call's SIP or relay control needs neither.
