# Journal

Each file records one design decision: the problem, the options with their numbers, and the choice. `bugs/` has the cause of each bug. The files describe the code of their time; the manual describes the present one.

## Decisions

| Part | Files |
|---|---|
| Capture and overload | [The capture hook](capture-hook.md); [Capture log I/O and batch interval](capture-log-io.md); [A checkpoint schema that can evolve](checkpoint-schema.md); [Early refusal](early-refusal.md); [The engine's packet path](engine-packet-path.md); [Recovery from full disks](full-disks.md); [Overload, checkpoints and the rings](overload-and-checkpoints.md); [Old systems and mirror ports](platforms.md); [One relay's capacity](relay-capacity.md); [Slow mirrors and recovery after a reboot](slow-mirrors.md); [Sniffer recovery](sniffer-recovery.md); [Traffic that the decoder does not know](undecoded-traffic.md); [Recovery of the write path takes only spare capacity](bounded-recovery.md); [Where the disk key is kept](disk-key-file.md) |
| Signaling and links | [Which records of a Call-ID and From tag are one call](call-instances.md); [The end of a call that no node remembers](calls-without-state.md); [Finding the node that has a Call-ID](directory.md); [A HEP sender is on time or in an outage](hep-outages.md); [Which evidence links two legs](link-evidence.md); [Linking legs by their media](media-links.md); [Evidence for links and relay commands](signaling-evidence.md); [The capacity of one proxy](proxy-capacity.md); [Signaling tracker](signaling-tracker.md); [Moves of a SIP address](sip-address-moves.md); [Audit against specifications and real equipment](specification-audit.md); [Decrypting SIP over TLS](tls-decryption.md); [Transfers that no single node sees](transfers.md); [Captures that lack packets and report no loss](unreported-losses.md); [Which calls an undecrypted TLS record concerns](tls-dialog-routes.md) |
| Media attribution | [Address ownership](address-ownership.md); [Attribution by elimination](attribution-by-elimination.md); [Evidence on contested ports](contested-ports.md); [Scope of a failure](failure-scope.md); [Calls with identical RTP](identical-rtp.md); [Late evidence](late-evidence.md); [Media that awaits a node for hours](long-partitions.md); [Media attribution](media-attribution.md); [Withheld packets](withheld-packets.md); [When an undecided range is evaluated](evaluation-schedule.md) |
| Storage | [Audits by digest](audit-digests.md); [The block codec](block-codec.md); [Block format 3](block-format-3.md); [The carrier mix, and what the block codec should do with it](carrier-mix.md); [Moving each payload once](data-path.md); [Derived payloads](derived-payloads.md); [Mirroring against erasure coding](erasure-coding.md); [The models of block format 2](g711-models.md); [Local parity groups](local-parity-groups.md); [Separate retention for payloads, RTP headers and signaling](media-retention.md); [Encoding on the relay's mirror](mirror-encoder.md); [Segments in an object store](object-store.md); [The size of a segment whose writer failed](segment-recovery.md); [Several disks per node](storage-servers.md); [Who knows that a holder is complete](confirmed-holders.md); [Every step that deletes stored data](deleting-steps.md) |
| Index, seals and deletion | [Call records and rollups](call-records.md); [Deletion and keep with late records](deletion-and-keep.md); [Other nodes keep a deletion log](deletion-log.md); [A lookup seals a clean end](early-seals.md); [Each replica chooses its own witnesses](fixed-witnesses.md); [The index at a node's full size](index-at-size.md); [Ordering coverage behind records](index-coverage.md); [Bytes per call in the index](index-bytes.md); [Copying the index to an empty disk](index-copy.md); [How an index replica stores a call](index-storage.md); [A deletion refuses a kept call](keep-and-delete.md); [Monotonic lookups](monotonic-lookups.md); [Possible gaps](possible-gaps.md); [Sealing after compaction, not before](seal-after-compaction.md); [The index keeps 64 shards](shard-count.md); [Sealing and availability across shard moves](shard-moves.md); [When a restarted replica may count](stale-replicas.md); [Unconfirmed seals](unconfirmed-seals.md); [Erasure of withheld packets](withheld-erasure.md); [An early seal stores no packet](early-seals-without-copies.md); [Holds, rules and erasures in the deletion log](logged-catalog.md); [When two numbers are one subscriber](subscriber-identity.md) |
| Cluster and operations | [One timeline, applied at capture](cluster-time.md); [Time by majority, and retention by elapsed time](cluster-time-majority.md); [Installation and operating procedures](deployment.md); [Enrolment and renewal](enrolment.md); [Requests and control bytes per node, from 100 to 1,000 nodes](fleet-requests.md); [Maintenance and status in a fleet](maintenance.md); [Recording rules](recording-rules.md); [Cost per node from 20 to 1,000 nodes](scaling.md); [Single sign-on](single-sign-on.md); [Running across data centres](sites.md); [Holds and erasure by number](subscriber-actions.md); [RPC transport: gRPC or a plain TLS stream](transport.md); [What a node must know before it stores a payload](recording-evidence.md) |
| Dumps, findings and search | [Connections to the API](api-connections.md); [Merging observations in causal order](causal-merge.md); [Why fetches were slow on 400 machines](download-size.md); [AMR, further SRTP forms, T.38 and tunnel interfaces](fax-and-mobile-media.md); [The fetch path](fetch-path.md); [Findings from stream statistics](findings.md); [Searching for any form of a number](number-search.md); [Search by a peer's own attempts](peer-search.md); [Quality in windows](quality-windows.md); [Memory and I/O in split](split-io.md) |
| Measurements | [Baseline](baseline.md); [CPU of per-call and fixed work](control-plane-cpu.md); [What the correctness fixes cost](cost-of-the-fixes.md); [CPU per observation](cpu-per-observation.md); [The figures of release 0.3.0](figures-of-0.3.0.md); [Figures of release 0.4.0](figures-of-0.4.0.md); [The test on 400 machines](fleet-test.md); [CPU of the index, and the fixed cost of a node](index-cpu.md); [The cost of the capture log](log-cost.md); [CPU of the store role](store-cpu.md); [Final checks of release 0.5.0](final-checks.md); [Where the time goes on 400 machines](where-the-time-goes.md) |
| Tests and reviews | [Independent audit](audit.md); [A judge with real software](carrier-test.md); [Fifth review of changed tests and checkers](fifth-test-review.md); [First independent check of the promises](first-promise-check.md); [A deployment and a ticket from the manual alone](new-user.md); [Fourth review of changed tests and checkers](fourth-test-review.md); [Testing in the layout that a carrier deploys](least-privilege-layout.md); [Live faults](live-faults.md); [The length of the manual](manual.md); [Exceptions to the promises](promise-exceptions.md); [Review of relaxed checks](relaxed-checks.md); [Reviews of the releases](release-review.md); [Checks repeated on f9ceb89](repeated-checks.md); [Second independent check of the promises](second-promise-check.md); [Second review of changed tests and checkers](second-test-review.md); [What the simulation found](simulation.md); [The order of the test stages](test-stages.md); [Third review of changed tests and checkers](third-test-review.md); [Traffic generator and checker](traffic-generator.md); [Checking against real send times, and other repairs of the checks](send-times.md); [Sixth review of changed tests and checkers](sixth-test-review.md) |

## Bugs by cause

The groups are model-labelled, by the terms in each file's name.

### HEP delay, and SIP that is hidden by TLS

- [b2bua-without-own-hep](bugs/b2bua-without-own-hep.md)
- [backlog-appears-after-recovery](bugs/backlog-appears-after-recovery.md)
- [compressed-hep-masking](bugs/compressed-hep-masking.md)
- [dtls-alert-in-next-call](bugs/dtls-alert-in-next-call.md)
- [dtls-hop-silences-party](bugs/dtls-hop-silences-party.md)
- [fragmented-invite-is-stored-twice](bugs/fragmented-invite-is-stored-twice.md)
- [growing-hep-delay-forgets-clock-lead](bugs/growing-hep-delay-forgets-clock-lead.md)
- [hep-copies-shown-as-retransmissions](bugs/hep-copies-shown-as-retransmissions.md)
- [hep-copy-after-outgoing-invite](bugs/hep-copy-after-outgoing-invite.md)
- [hep-from-any-host](bugs/hep-from-any-host.md)
- [hep-late-copies-lose-media](bugs/hep-late-copies-lose-media.md)
- [hep-log-read-as-rtpproxy](bugs/hep-log-read-as-rtpproxy.md)
- [hep-partial-message-no-gap](bugs/hep-partial-message-no-gap.md)
- [hep-report-on-collector](bugs/hep-report-on-collector.md)
- [hep-report-two-legs-one-call-id](bugs/hep-report-two-legs-one-call-id.md)
- [hep-segment-with-start-of-other-call](bugs/hep-segment-with-start-of-other-call.md)
- [hep-sender-refused-in-restart](bugs/hep-sender-refused-in-restart.md)
- [hep-stall-after-short-call](bugs/hep-stall-after-short-call.md)
- [hep-stall-after-silent-call](bugs/hep-stall-after-silent-call.md)
- [hep-stall-gives-call-to-previous](bugs/hep-stall-gives-call-to-previous.md)
- [hep-stall-gives-leg-to-previous-call](bugs/hep-stall-gives-leg-to-previous-call.md)
- [hep-tcp-listener-restart](bugs/hep-tcp-listener-restart.md)
- [hep-wildcard-address](bugs/hep-wildcard-address.md)
- [hep-without-sip-stops-copying](bugs/hep-without-sip-stops-copying.md)
- [hidden-hep-delay](bugs/hidden-hep-delay.md)
- [icmp-quotes-hep-rtp](bugs/icmp-quotes-hep-rtp.md)
- [key-log-truncation-loses-calls](bugs/key-log-truncation-loses-calls.md)
- [late-dtls-retransmission](bugs/late-dtls-retransmission.md)
- [late-hep-failover-without-header](bugs/late-hep-failover-without-header.md)
- [late-hep-false-encrypted-gap](bugs/late-hep-false-encrypted-gap.md)
- [late-hep-false-wrong-latch](bugs/late-hep-false-wrong-latch.md)
- [late-hep-from-fast-clock](bugs/late-hep-from-fast-clock.md)
- [late-hep-gives-false-no-audio](bugs/late-hep-gives-false-no-audio.md)
- [late-hep-gives-offer-to-previous-call](bugs/late-hep-gives-offer-to-previous-call.md)
- [late-hep-leaves-leg-unlinked](bugs/late-hep-leaves-leg-unlinked.md)
- [late-hep-leg-joins-next-call](bugs/late-hep-leg-joins-next-call.md)
- [late-hep-loses-mrcp-and-turn](bugs/late-hep-loses-mrcp-and-turn.md)
- [late-hep-makes-outgoing-leg-root](bugs/late-hep-makes-outgoing-leg-root.md)
- [late-hep-port-reuse](bugs/late-hep-port-reuse.md)
- [late-hep-retransmission-restarts-leg](bugs/late-hep-retransmission-restarts-leg.md)
- [late-hep-reused-call-id](bugs/late-hep-reused-call-id.md)
- [late-hep-second-session-splits-call](bugs/late-hep-second-session-splits-call.md)
- [late-hep-splits-short-call](bugs/late-hep-splits-short-call.md)
- [late-hep-unlinks-b2bua](bugs/late-hep-unlinks-b2bua.md)
- [late-hep-unlinks-short-call](bugs/late-hep-unlinks-short-call.md)
- [lost-write-waits-50-seconds](bugs/lost-write-waits-50-seconds.md)
- [other-calls-tls-gives-false-gap](bugs/other-calls-tls-gives-false-gap.md)
- [partial-hep-no-gap](bugs/partial-hep-no-gap.md)
- [punctual-call-gets-stalled-calls](bugs/punctual-call-gets-stalled-calls.md)
- [restart-of-a-refusing-proxy-loses-signaling](bugs/restart-of-a-refusing-proxy-loses-signaling.md)
- [siptrace-duplicates-give-gap](bugs/siptrace-duplicates-give-gap.md)
- [slow-hep-clock-merges-calls](bugs/slow-hep-clock-merges-calls.md)
- [slow-hep-clock-takes-early-packets](bugs/slow-hep-clock-takes-early-packets.md)
- [slow-hep-clock-takes-previous-call](bugs/slow-hep-clock-takes-previous-call.md)
- [tls-caller-listed-as-rejected](bugs/tls-caller-listed-as-rejected.md)
- [tls-dialog-from-second-host](bugs/tls-dialog-from-second-host.md)
- [tls-media-on-another-node](bugs/tls-media-on-another-node.md)
- [tls-reordered-records-lose-message](bugs/tls-reordered-records-lose-message.md)
- [tls-to-b2bua-loses-gap](bugs/tls-to-b2bua-loses-gap.md)
- [topology-hiding-tls-no-gap](bugs/topology-hiding-tls-no-gap.md)
- [transaction-without-any-hep-copy](bugs/transaction-without-any-hep-copy.md)
- [turn-over-tls-on-another-port](bugs/turn-over-tls-on-another-port.md)
- [two-types-had-one-name](bugs/two-types-had-one-name.md)
- [unread-tls-hides-messages](bugs/unread-tls-hides-messages.md)
- [wrong-hep-clock-unlinks-short-call](bugs/wrong-hep-clock-unlinks-short-call.md)

### Late records against deletion, keep and expiry

- [backup-has-deleted-call](bugs/backup-has-deleted-call.md)
- [coverage-never-expires](bugs/coverage-never-expires.md)
- [crash-then-raised-retention](bugs/crash-then-raised-retention.md)
- [decommission-erases-intact-replicas](bugs/decommission-erases-intact-replicas.md)
- [decommissioned-node-disables-media-retention](bugs/decommissioned-node-disables-media-retention.md)
- [delete-erases-calls-for-4-hours](bugs/delete-erases-calls-for-4-hours.md)
- [delete-erases-later-call](bugs/delete-erases-later-call.md)
- [delete-erases-unindexed-call](bugs/delete-erases-unindexed-call.md)
- [deleted-call-returns-after-late-move](bugs/deleted-call-returns-after-late-move.md)
- [deleted-call-returns-after-proxy-move](bugs/deleted-call-returns-after-proxy-move.md)
- [deleted-call-returns-as-shed](bugs/deleted-call-returns-as-shed.md)
- [deleted-call-unavailable-after-loss](bugs/deleted-call-unavailable-after-loss.md)
- [deleted-id-resolves-to-other-call](bugs/deleted-id-resolves-to-other-call.md)
- [deleted-kept-call-returns](bugs/deleted-kept-call-returns.md)
- [deleted-kept-call-returns-in-shard-move](bugs/deleted-kept-call-returns-in-shard-move.md)
- [deleted-numbers-on-former-replica](bugs/deleted-numbers-on-former-replica.md)
- [deleted-numbers-return-to-former-replica](bugs/deleted-numbers-return-to-former-replica.md)
- [deleted-numbers-stay-after-shard-move](bugs/deleted-numbers-stay-after-shard-move.md)
- [deletion-erases-call-without-invite](bugs/deletion-erases-call-without-invite.md)
- [deletion-erases-next-call](bugs/deletion-erases-next-call.md)
- [early-seal-ignores-silent-node](bugs/early-seal-ignores-silent-node.md)
- [erasure-finishes-before-restore](bugs/erasure-finishes-before-restore.md)
- [erasure-ignores-its-preview](bugs/erasure-ignores-its-preview.md)
- [expired-call-leaks-into-reuse](bugs/expired-call-leaks-into-reuse.md)
- [expired-call-reopens](bugs/expired-call-reopens.md)
- [expired-calls-return-after-upgrade](bugs/expired-calls-return-after-upgrade.md)
- [first-api-node-blocks-holds](bugs/first-api-node-blocks-holds.md)
- [former-replica-erases-kept-calls](bugs/former-replica-erases-kept-calls.md)
- [holds-read-before-the-action](bugs/holds-read-before-the-action.md)
- [keep-lost-after-restart](bugs/keep-lost-after-restart.md)
- [kept-call-missing-from-search](bugs/kept-call-missing-from-search.md)
- [kept-space-never-freed](bugs/kept-space-never-freed.md)
- [late-leg-escapes-delete](bugs/late-leg-escapes-delete.md)
- [late-leg-not-erased](bugs/late-leg-not-erased.md)
- [late-leg-of-deleted-call](bugs/late-leg-of-deleted-call.md)
- [late-leg-of-kept-call-vanishes](bugs/late-leg-of-kept-call-vanishes.md)
- [late-refusal-revives-deleted-call](bugs/late-refusal-revives-deleted-call.md)
- [late-request-revives-deleted-call](bugs/late-request-revives-deleted-call.md)
- [leg-linked-after-retention](bugs/leg-linked-after-retention.md)
- [lookup-changes-final-dump](bugs/lookup-changes-final-dump.md)
- [lost-kept-call-not-found](bugs/lost-kept-call-not-found.md)
- [media-expiry-gives-wrong-packet-count](bugs/media-expiry-gives-wrong-packet-count.md)
- [mgcp-gateway-deletes-connection](bugs/mgcp-gateway-deletes-connection.md)
- [mgcp-wildcard-delete](bugs/mgcp-wildcard-delete.md)
- [not-found-overstates-retention](bugs/not-found-overstates-retention.md)
- [number-selects-another-subscriber](bugs/number-selects-another-subscriber.md)
- [previous-release-deletes-copies](bugs/previous-release-deletes-copies.md)
- [purge-lost-in-restart](bugs/purge-lost-in-restart.md)
- [question-outlasts-deletion](bugs/question-outlasts-deletion.md)
- [raised-retention-revives-call-records](bugs/raised-retention-revives-call-records.md)
- [raised-retention-unreadable-segments](bugs/raised-retention-unreadable-segments.md)
- [released-call-outlasts-its-retention](bugs/released-call-outlasts-its-retention.md)
- [repeated-keep-makes-call-unreadable](bugs/repeated-keep-makes-call-unreadable.md)
- [replaces-with-kept-call-id](bugs/replaces-with-kept-call-id.md)
- [request-confirmed-without-observers](bugs/request-confirmed-without-observers.md)
- [restore-overstates-retention](bugs/restore-overstates-retention.md)
- [restore-revives-expired-calls](bugs/restore-revives-expired-calls.md)
- [retention-mismatch-unreported](bugs/retention-mismatch-unreported.md)
- [retention-raise-truncates](bugs/retention-raise-truncates.md)
- [shorter-retention-joins-during-upgrade](bugs/shorter-retention-joins-during-upgrade.md)
- [standalone-old-index-undoes-deletions](bugs/standalone-old-index-undoes-deletions.md)

### Findings, audio and digits inferred from too little evidence

- [adjacent-digits-lose-duration](bugs/adjacent-digits-lose-duration.md)
- [audio-burst-after-long-stall](bugs/audio-burst-after-long-stall.md)
- [audio-burst-after-stall](bugs/audio-burst-after-stall.md)
- [audio-constant-timestamp](bugs/audio-constant-timestamp.md)
- [audio-dynamic-payload-type](bugs/audio-dynamic-payload-type.md)
- [audio-equal-ssrc-and-port](bugs/audio-equal-ssrc-and-port.md)
- [audio-hairpin-call](bugs/audio-hairpin-call.md)
- [audio-of-losing-fork](bugs/audio-of-losing-fork.md)
- [audio-of-unknown-direction](bugs/audio-of-unknown-direction.md)
- [audio-omits-node-announcement](bugs/audio-omits-node-announcement.md)
- [audio-prompt-replaces-party](bugs/audio-prompt-replaces-party.md)
- [audio-silent-in-relay-gap](bugs/audio-silent-in-relay-gap.md)
- [audio-uses-second-node](bugs/audio-uses-second-node.md)
- [blocked-caller-blames-relay](bugs/blocked-caller-blames-relay.md)
- [carrier-false-findings](bugs/carrier-false-findings.md)
- [consultation-shares-a-channel](bugs/consultation-shares-a-channel.md)
- [direct-media-counts-as-loss](bugs/direct-media-counts-as-loss.md)
- [direct-media-false-no-audio](bugs/direct-media-false-no-audio.md)
- [double-answer-false-one-way](bugs/double-answer-false-one-way.md)
- [dtmf-list-hides-gap](bugs/dtmf-list-hides-gap.md)
- [dtmf-list-misses-formats](bugs/dtmf-list-misses-formats.md)
- [dtmf-list-wrong](bugs/dtmf-list-wrong.md)
- [duplicates-lower-loss](bugs/duplicates-lower-loss.md)
- [false-and-missed-findings](bugs/false-and-missed-findings.md)
- [false-findings-after-partition](bugs/false-findings-after-partition.md)
- [findings-after-missed-bye](bugs/findings-after-missed-bye.md)
- [gateway-recording-hides-one-way](bugs/gateway-recording-hides-one-way.md)
- [held-leg-hides-one-way-audio](bugs/held-leg-hides-one-way-audio.md)
- [held-music-mixed-into-party](bugs/held-music-mixed-into-party.md)
- [hold-with-recorder-false-one-way](bugs/hold-with-recorder-false-one-way.md)
- [icmp-finding-names-receiver](bugs/icmp-finding-names-receiver.md)
- [late-link-stores-audio](bugs/late-link-stores-audio.md)
- [late-rtp-counts-as-loss](bugs/late-rtp-counts-as-loss.md)
- [long-consultation-hides-one-way](bugs/long-consultation-hides-one-way.md)
- [long-outage-has-no-finding](bugs/long-outage-has-no-finding.md)
- [media-path-misleads](bugs/media-path-misleads.md)
- [moved-node-forgets-its-rules](bugs/moved-node-forgets-its-rules.md)
- [music-server-false-one-way](bugs/music-server-false-one-way.md)
- [music-server-with-latching-packets](bugs/music-server-with-latching-packets.md)
- [non-audio-packets-hide-one-way](bugs/non-audio-packets-hide-one-way.md)
- [optional-srtp-off-silences-audio](bugs/optional-srtp-off-silences-audio.md)
- [optional-srtp-plays-ciphertext](bugs/optional-srtp-plays-ciphertext.md)
- [outage-ignores-retention-rule](bugs/outage-ignores-retention-rule.md)
- [pause-misses-listed-digits](bugs/pause-misses-listed-digits.md)
- [pause-misses-other-nodes](bugs/pause-misses-other-nodes.md)
- [prefix-escapes-rule](bugs/prefix-escapes-rule.md)
- [proxy-outage-gives-findings-after-bye](bugs/proxy-outage-gives-findings-after-bye.md)
- [queue-hides-unforwarded-media](bugs/queue-hides-unforwarded-media.md)
- [recorder-makes-party-music-server](bugs/recorder-makes-party-music-server.md)
- [recording-leg-hides-one-way-audio](bugs/recording-leg-hides-one-way-audio.md)
- [red-dtmf-counts-as-audio](bugs/red-dtmf-counts-as-audio.md)
- [refer-without-hold-false-one-way](bugs/refer-without-hold-false-one-way.md)
- [relay-rtcp-blames-srtp-party](bugs/relay-rtcp-blames-srtp-party.md)
- [repeated-response-pause-ignored](bugs/repeated-response-pause-ignored.md)
- [restart-misses-pause](bugs/restart-misses-pause.md)
- [ringing-target-false-one-way](bugs/ringing-target-false-one-way.md)
- [rtcp-bye-blames-srtp-party](bugs/rtcp-bye-blames-srtp-party.md)
- [rules-drop-unselected-content](bugs/rules-drop-unselected-content.md)
- [search-full-width-digits](bugs/search-full-width-digits.md)
- [shared-sequence-false-one-way](bugs/shared-sequence-false-one-way.md)
- [silent-transfer-target-is-recorder](bugs/silent-transfer-target-is-recorder.md)
- [srtcp-one-way-audio-missed](bugs/srtcp-one-way-audio-missed.md)
- [takeover-hides-one-way-audio](bugs/takeover-hides-one-way-audio.md)
- [transcoder-triples-dtmf](bugs/transcoder-triples-dtmf.md)
- [transfer-by-silent-node](bugs/transfer-by-silent-node.md)
- [transferred-call-false-one-way](bugs/transferred-call-false-one-way.md)
- [transparent-b2bua-false-one-way](bugs/transparent-b2bua-false-one-way.md)
- [transparent-b2bua-false-one-way-remains](bugs/transparent-b2bua-false-one-way-remains.md)
- [undecodable-audio-is-silence](bugs/undecodable-audio-is-silence.md)
- [unlinked-leg-loses-unexcluded-audio](bugs/unlinked-leg-loses-unexcluded-audio.md)
- [unlinked-recorder-hides-unforwarded-audio](bugs/unlinked-recorder-hides-unforwarded-audio.md)
- [wav-after-transfer-with-late-transferor](bugs/wav-after-transfer-with-late-transferor.md)
- [wav-timestamp-jump-shifts-channel](bugs/wav-timestamp-jump-shifts-channel.md)

### Input and output of the commands, API and page

- [authority-checked-once](bugs/authority-checked-once.md)
- [check-matches-missed-copy](bugs/check-matches-missed-copy.md)
- [check-selects-earlier-call](bugs/check-selects-earlier-call.md)
- [concurrent-large-fetches](bugs/concurrent-large-fetches.md)
- [concurrent-token-creation](bugs/concurrent-token-creation.md)
- [deduplicate-keeps-translated-hop](bugs/deduplicate-keeps-translated-hop.md)
- [fetch-waits-for-dns](bugs/fetch-waits-for-dns.md)
- [invalid-argument-exit-code](bugs/invalid-argument-exit-code.md)
- [ladder-ignores-addresses](bugs/ladder-ignores-addresses.md)
- [losing-fork-in-gap-and-search](bugs/losing-fork-in-gap-and-search.md)
- [masked-dump-unmarked](bugs/masked-dump-unmarked.md)
- [masking-misses-secrets](bugs/masking-misses-secrets.md)
- [masking-nonstandard-secrets](bugs/masking-nonstandard-secrets.md)
- [non-utf8-bytes-replaced](bugs/non-utf8-bytes-replaced.md)
- [output-replaces-link-or-descriptor](bugs/output-replaces-link-or-descriptor.md)
- [output-write-error](bugs/output-write-error.md)
- [page-accepts-ignored-options](bugs/page-accepts-ignored-options.md)
- [page-gives-stale-or-partial-answers](bugs/page-gives-stale-or-partial-answers.md)
- [page-hides-failed-download](bugs/page-hides-failed-download.md)
- [page-hides-scope-and-staleness](bugs/page-hides-scope-and-staleness.md)
- [page-ignores-revision](bugs/page-ignores-revision.md)
- [page-misleading-text](bugs/page-misleading-text.md)
- [page-omits-details](bugs/page-omits-details.md)
- [page-plays-another-call](bugs/page-plays-another-call.md)
- [page-repeats-click-and-old-choices](bugs/page-repeats-click-and-old-choices.md)
- [page-undoes-privacy-choices](bugs/page-undoes-privacy-choices.md)
- [page-worst-false](bugs/page-worst-false.md)
- [paged-search-lists-call-twice](bugs/paged-search-lists-call-twice.md)
- [peer-omits-tunnel-fragments](bugs/peer-omits-tunnel-fragments.md)
- [posix-time-zone-ignored](bugs/posix-time-zone-ignored.md)
- [query-value-with-equals-sign](bugs/query-value-with-equals-sign.md)
- [resumed-download-joins-two-files](bugs/resumed-download-joins-two-files.md)
- [search-empty-without-error](bugs/search-empty-without-error.md)
- [search-escaped-number](bugs/search-escaped-number.md)
- [search-label-and-host](bugs/search-label-and-host.md)
- [search-misses-call-in-progress](bugs/search-misses-call-in-progress.md)
- [search-misses-call-without-root-leg](bugs/search-misses-call-without-root-leg.md)
- [search-misses-fifth-attempt](bugs/search-misses-fifth-attempt.md)
- [search-misses-number-forms](bugs/search-misses-number-forms.md)
- [search-name-with-domain](bugs/search-name-with-domain.md)
- [search-non-ascii-user](bugs/search-non-ascii-user.md)
- [search-query-with-parameters](bugs/search-query-with-parameters.md)
- [search-start-after-missed-invite](bugs/search-start-after-missed-invite.md)
- [search-stored-number-suffix](bugs/search-stored-number-suffix.md)
- [session-named-by-editable-claims](bugs/session-named-by-editable-claims.md)
- [signaling-scope-shows-credentials](bugs/signaling-scope-shows-credentials.md)
- [slow-reader-disconnected](bugs/slow-reader-disconnected.md)
- [split-interface-file-ends-early](bugs/split-interface-file-ends-early.md)
- [split-relay-capture-stops-early](bugs/split-relay-capture-stops-early.md)
- [split-time-step-unreported](bugs/split-time-step-unreported.md)
- [time-zone-memory-growth](bugs/time-zone-memory-growth.md)
- [unaudited-views](bugs/unaudited-views.md)
- [unknown-parameter-ignored](bugs/unknown-parameter-ignored.md)
- [waiting-fetch-exits-or-sleeps](bugs/waiting-fetch-exits-or-sleeps.md)

### Replicas, disks and membership that change or return

- [abandoned-segment-awaits-repair](bugs/abandoned-segment-awaits-repair.md)
- [address-added-without-etcd](bugs/address-added-without-etcd.md)
- [adopted-orphan-removed](bugs/adopted-orphan-removed.md)
- [all-replicas-old-disks](bugs/all-replicas-old-disks.md)
- [backup-after-loss-clears-it](bugs/backup-after-loss-clears-it.md)
- [backup-of-partial-replica](bugs/backup-of-partial-replica.md)
- [catalog-damage-unreported](bugs/catalog-damage-unreported.md)
- [catalog-entry-not-rebuilt](bugs/catalog-entry-not-rebuilt.md)
- [copied-disk-counts-as-complete](bugs/copied-disk-counts-as-complete.md)
- [d2-stale-quorum](bugs/d2-stale-quorum.md)
- [dead-disk-reported-healthy](bugs/dead-disk-reported-healthy.md)
- [dead-domain-counts-as-space](bugs/dead-domain-counts-as-space.md)
- [dead-node-raises-no-alert](bugs/dead-node-raises-no-alert.md)
- [decoded-content-is-not-verified](bugs/decoded-content-is-not-verified.md)
- [decommission-drops-last-seconds](bugs/decommission-drops-last-seconds.md)
- [decommission-during-calls](bugs/decommission-during-calls.md)
- [decommission-empties-segments](bugs/decommission-empties-segments.md)
- [decommission-needs-index-quorum](bugs/decommission-needs-index-quorum.md)
- [decommissioned-name-reused](bugs/decommissioned-name-reused.md)
- [decommissioned-shard-stays-blocked](bugs/decommissioned-shard-stays-blocked.md)
- [destruction-with-stalled-mirror](bugs/destruction-with-stalled-mirror.md)
- [disk-einval-refuses-fragments](bugs/disk-einval-refuses-fragments.md)
- [disk-stall-hides-address](bugs/disk-stall-hides-address.md)
- [domain-disk-stall-stops-storage](bugs/domain-disk-stall-stops-storage.md)
- [earlier-disks-lose-holds-and-rules](bugs/earlier-disks-lose-holds-and-rules.md)
- [empty-disk-without-etcd](bugs/empty-disk-without-etcd.md)
- [empty-index-nodes-save-short-horizon](bugs/empty-index-nodes-save-short-horizon.md)
- [empty-index-starts-first](bugs/empty-index-starts-first.md)
- [empty-replica-truncates-segment](bugs/empty-replica-truncates-segment.md)
- [etcd-and-index-lost](bugs/etcd-and-index-lost.md)
- [etcd-backup-undoes-decommission](bugs/etcd-backup-undoes-decommission.md)
- [etcd-refuses-writes](bugs/etcd-refuses-writes.md)
- [failure-domains-merged](bugs/failure-domains-merged.md)
- [first-message-segments-skipped](bugs/first-message-segments-skipped.md)
- [full-cluster-without-etcd](bugs/full-cluster-without-etcd.md)
- [full-disk-blocks-repair](bugs/full-disk-blocks-repair.md)
- [full-disk-false-row-loss](bugs/full-disk-false-row-loss.md)
- [full-disk-restart-loses-state](bugs/full-disk-restart-loses-state.md)
- [full-disk-second-restart](bugs/full-disk-second-restart.md)
- [full-disk-stops-sniffer-with-index](bugs/full-disk-stops-sniffer-with-index.md)
- [healthy-before-recovery-from-former-replica](bugs/healthy-before-recovery-from-former-replica.md)
- [healthy-with-data-only-on-decommissioned-nodes](bugs/healthy-with-data-only-on-decommissioned-nodes.md)
- [index-backup](bugs/index-backup.md)
- [index-corruption-cascade](bugs/index-corruption-cascade.md)
- [index-outage-discards-packets](bugs/index-outage-discards-packets.md)
- [index-reboot-needs-every-node](bugs/index-reboot-needs-every-node.md)
- [index-role-removed](bugs/index-role-removed.md)
- [journal-tail-damage-unreported](bugs/journal-tail-damage-unreported.md)
- [late-witness-seal-hides-loss](bugs/late-witness-seal-hides-loss.md)
- [latin1-failure-domain](bugs/latin1-failure-domain.md)
- [linked-directory-deletes-chunks](bugs/linked-directory-deletes-chunks.md)
- [lost-journal-keeps-repair-cursors](bugs/lost-journal-keeps-repair-cursors.md)
- [maintenance-counts-swapped-disk](bugs/maintenance-counts-swapped-disk.md)
- [maintenance-counts-unconfirmed-chunks](bugs/maintenance-counts-unconfirmed-chunks.md)
- [maintenance-ignores-stalled-disk](bugs/maintenance-ignores-stalled-disk.md)
- [maintenance-ignores-witnesses](bugs/maintenance-ignores-witnesses.md)
- [membership-change-gives-failover-gaps](bugs/membership-change-gives-failover-gaps.md)
- [membership-test-reads-status-too-early](bugs/membership-test-reads-status-too-early.md)
- [minority-clocks-move-cluster-time](bugs/minority-clocks-move-cluster-time.md)
- [mirror-log-fills-disks](bugs/mirror-log-fills-disks.md)
- [mirror-session-crash](bugs/mirror-session-crash.md)
- [modification-goes-to-decommissioned-node](bugs/modification-goes-to-decommissioned-node.md)
- [moved-calls-unreadable-without-alert](bugs/moved-calls-unreadable-without-alert.md)
- [moved-segment-after-restore](bugs/moved-segment-after-restore.md)
- [new-ca-cuts-nodes-off-etcd](bugs/new-ca-cuts-nodes-off-etcd.md)
- [new-ca-voids-deletion-log](bugs/new-ca-voids-deletion-log.md)
- [new-calls-unreadable-after-restore](bugs/new-calls-unreadable-after-restore.md)
- [new-certificate-changes-disk-key](bugs/new-certificate-changes-disk-key.md)
- [newest-journal-file-missing](bugs/newest-journal-file-missing.md)
- [open-segment-loss-unreported](bugs/open-segment-loss-unreported.md)
- [other-cluster-key](bugs/other-cluster-key.md)
- [other-clusters-backup-accepted](bugs/other-clusters-backup-accepted.md)
- [provider-trust-and-join-backup](bugs/provider-trust-and-join-backup.md)
- [reboot-sheds-with-nearly-full-disk](bugs/reboot-sheds-with-nearly-full-disk.md)
- [renamed-node-stops-shard-moves](bugs/renamed-node-stops-shard-moves.md)
- [repair-waits-for-doubtful-stripe](bugs/repair-waits-for-doubtful-stripe.md)
- [replaced-machine-returns](bugs/replaced-machine-returns.md)
- [restore-drops-late-packets-and-gap](bugs/restore-drops-late-packets-and-gap.md)
- [restore-hides-sealed-calls](bugs/restore-hides-sealed-calls.md)
- [role-change-removes-gaps](bugs/role-change-removes-gaps.md)
- [second-salvage-repeats-loss](bugs/second-salvage-repeats-loss.md)
- [shared-bucket-deletes-other-installation](bugs/shared-bucket-deletes-other-installation.md)
- [silent-domain-delays-fragments](bugs/silent-domain-delays-fragments.md)
- [sipfrag-after-lost-segment](bugs/sipfrag-after-lost-segment.md)
- [slow-mirror-loses-state](bugs/slow-mirror-loses-state.md)
- [small-site-depends-on-largest](bugs/small-site-depends-on-largest.md)
- [sniffer-role-removed](bugs/sniffer-role-removed.md)
- [spread-segments](bugs/spread-segments.md)
- [stale-membership-empties-segments](bugs/stale-membership-empties-segments.md)
- [stale-mirror-copy-resumed](bugs/stale-mirror-copy-resumed.md)
- [stalled-domain-blocks-witnesses](bugs/stalled-domain-blocks-witnesses.md)
- [standalone-decommission](bugs/standalone-decommission.md)
- [standalone-hides-damage](bugs/standalone-hides-damage.md)
- [standalone-index-lost](bugs/standalone-index-lost.md)
- [standalone-joins-cluster](bugs/standalone-joins-cluster.md)
- [standalone-journal-damage](bugs/standalone-journal-damage.md)
- [standalone-manifest-rollback](bugs/standalone-manifest-rollback.md)
- [standalone-old-index-unreported](bugs/standalone-old-index-unreported.md)
- [standalone-time-file-lost](bugs/standalone-time-file-lost.md)
- [takeover-waits-for-failed-domain](bugs/takeover-waits-for-failed-domain.md)
- [template-unit-prevents-renewal](bugs/template-unit-prevents-renewal.md)
- [two-decommissioned-replicas](bugs/two-decommissioned-replicas.md)
- [two-domains-with-space](bugs/two-domains-with-space.md)
- [two-lost-replicas-add-gap](bugs/two-lost-replicas-add-gap.md)
- [two-lost-replicas-unreported](bugs/two-lost-replicas-unreported.md)
- [unwritten-segments-never-recover](bugs/unwritten-segments-never-recover.md)

### Wrong clocks

- [clock-ahead-address-not-owned](bugs/clock-ahead-address-not-owned.md)
- [clock-step-during-hold](bugs/clock-step-during-hold.md)
- [clock-step-hides-lost-rows](bugs/clock-step-hides-lost-rows.md)
- [forward-clock-step](bugs/forward-clock-step.md)
- [one-wrong-clock-at-boot](bugs/one-wrong-clock-at-boot.md)
- [restart-after-backward-clock-step](bugs/restart-after-backward-clock-step.md)
- [sniffer-wrong-clock-at-boot](bugs/sniffer-wrong-clock-at-boot.md)

### Overload and limits

- [checkpoint-exposes-mirrored-log](bugs/checkpoint-exposes-mirrored-log.md)
- [crowded-key-hides-parent](bugs/crowded-key-hides-parent.md)
- [emfile-detaches-hook](bugs/emfile-detaches-hook.md)
- [flood-damages-admitted-calls](bugs/flood-damages-admitted-calls.md)
- [fragment-retries-collapse-stores](bugs/fragment-retries-collapse-stores.md)
- [full-row-hides-sealed-calls](bugs/full-row-hides-sealed-calls.md)
- [large-call-delays-all-seals](bugs/large-call-delays-all-seals.md)
- [late-refusal-widens-gaps](bugs/late-refusal-widens-gaps.md)
- [leg-limit-hides-search-page](bugs/leg-limit-hides-search-page.md)
- [leg-table-full](bugs/leg-table-full.md)
- [memory-budget-drops-admitted](bugs/memory-budget-drops-admitted.md)
- [memory-does-not-level-off](bugs/memory-does-not-level-off.md)
- [mirror-replacements-collapse-disks](bugs/mirror-replacements-collapse-disks.md)
- [one-remote-port-filled-its-stream-limit](bugs/one-remote-port-filled-its-stream-limit.md)
- [overloaded-stores-shed-nothing](bugs/overloaded-stores-shed-nothing.md)
- [oversized-block-stalls-sniffer](bugs/oversized-block-stalls-sniffer.md)
- [partial-shedding](bugs/partial-shedding.md)
- [pause-sheds-calls](bugs/pause-sheds-calls.md)
- [proxy-call-limit-leak](bugs/proxy-call-limit-leak.md)
- [reserved-memory-gives-false-gaps](bugs/reserved-memory-gives-false-gaps.md)
- [shared-media-port-sheds-calls](bugs/shared-media-port-sheds-calls.md)
- [shed-call-merges-with-reuse](bugs/shed-call-merges-with-reuse.md)
- [shed-call-split-at-relay-session](bugs/shed-call-split-at-relay-session.md)
- [shed-call-taken-for-transcoded-copy](bugs/shed-call-taken-for-transcoded-copy.md)
- [shed-leg-is-a-call-of-its-own](bugs/shed-leg-is-a-call-of-its-own.md)
- [shedding-never-ends](bugs/shedding-never-ends.md)
- [undecided-streams-saturated-a-relay](bugs/undecided-streams-saturated-a-relay.md)
- [unrelated-udp-sheds-calls](bugs/unrelated-udp-sheds-calls.md)

### Addresses that move, float or have no owner

- [address-added-while-sniffer-away](bugs/address-added-while-sniffer-away.md)
- [address-flap-ends-bindings](bugs/address-flap-ends-bindings.md)
- [address-moved-without-move](bugs/address-moved-without-move.md)
- [altname-address-not-owned](bugs/altname-address-not-owned.md)
- [bpf-directory-removed](bugs/bpf-directory-removed.md)
- [delayed-binding-gives-unknown-address](bugs/delayed-binding-gives-unknown-address.md)
- [ended-call-discovers-address](bugs/ended-call-discovers-address.md)
- [failback-keeps-stale-owner](bugs/failback-keeps-stale-owner.md)
- [floating-relay-address](bugs/floating-relay-address.md)
- [fork-removes-gap-of-missed-invite](bugs/fork-removes-gap-of-missed-invite.md)
- [hook-removed-before-stop](bugs/hook-removed-before-stop.md)
- [labeled-address-not-owned](bugs/labeled-address-not-owned.md)
- [loopback-listen-address](bugs/loopback-listen-address.md)
- [move-in-long-proxy-partition](bugs/move-in-long-proxy-partition.md)
- [move-to-partitioned-owner](bugs/move-to-partitioned-owner.md)
- [one-shared-address](bugs/one-shared-address.md)
- [relay-address-failover](bugs/relay-address-failover.md)
- [removed-interface-silent-loss](bugs/removed-interface-silent-loss.md)
- [replaces-on-second-address](bugs/replaces-on-second-address.md)
- [retry-removes-gap-of-missed-invite](bugs/retry-removes-gap-of-missed-invite.md)
- [sdp-without-address-or-line-feed](bugs/sdp-without-address-or-line-feed.md)
- [short-move-leaves-no-gap](bugs/short-move-leaves-no-gap.md)
- [stale-sender-moves-to-down-node](bugs/stale-sender-moves-to-down-node.md)
- [unread-media-address-no-gap](bugs/unread-media-address-no-gap.md)

### Links by coincidence, and links that were missed

- [anonymous-caller-splits-b2bua](bugs/anonymous-caller-splits-b2bua.md)
- [anonymous-callers-merge](bugs/anonymous-callers-merge.md)
- [attempt-without-response-unlinked](bugs/attempt-without-response-unlinked.md)
- [b2bua-without-common-number](bugs/b2bua-without-common-number.md)
- [b2bua-without-sniffer](bugs/b2bua-without-sniffer.md)
- [call-screening-splits-b2bua](bugs/call-screening-splits-b2bua.md)
- [challenge-merges-calls](bugs/challenge-merges-calls.md)
- [click-to-dial-failover-splits-call](bugs/click-to-dial-failover-splits-call.md)
- [click-to-dial-loses-a-party](bugs/click-to-dial-loses-a-party.md)
- [click-to-dial-transfer-mixes-parties](bugs/click-to-dial-transfer-mixes-parties.md)
- [constant-header-leg-in-no-gap](bugs/constant-header-leg-in-no-gap.md)
- [constant-header-one-other-call](bugs/constant-header-one-other-call.md)
- [constant-header-same-callee](bugs/constant-header-same-callee.md)
- [constant-header-with-common-number](bugs/constant-header-with-common-number.md)
- [dialer-customers-share-a-dump](bugs/dialer-customers-share-a-dump.md)
- [failover-unlinked-after-outage](bugs/failover-unlinked-after-outage.md)
- [late-link-reorders-ties](bugs/late-link-reorders-ties.md)
- [legs-stay-apart](bugs/legs-stay-apart.md)
- [link-failure-time-too-early](bugs/link-failure-time-too-early.md)
- [long-transfer-chain](bugs/long-transfer-chain.md)
- [new-from-tag-after-challenge](bugs/new-from-tag-after-challenge.md)
- [next-callee-through-same-proxy](bugs/next-callee-through-same-proxy.md)
- [parallel-fork-through-second-b2bua](bugs/parallel-fork-through-second-b2bua.md)
- [redirect-after-menu-splits-call](bugs/redirect-after-menu-splits-call.md)
- [redirect-splits-b2bua](bugs/redirect-splits-b2bua.md)
- [replaces-during-sniffer-pause](bugs/replaces-during-sniffer-pause.md)
- [replaces-leg-swaps-directions](bugs/replaces-leg-swaps-directions.md)
- [replaces-through-other-proxy](bugs/replaces-through-other-proxy.md)
- [response-before-child-invite](bugs/response-before-child-invite.md)
- [returned-leg-after-long-outage](bugs/returned-leg-after-long-outage.md)
- [short-call-merges-with-next](bugs/short-call-merges-with-next.md)
- [spiral-after-answer](bugs/spiral-after-answer.md)
- [spiral-between-two-hosts](bugs/spiral-between-two-hosts.md)
- [transparent-b2bua-bye](bugs/transparent-b2bua-bye.md)

### Time taken for the identity of a call

- [call-after-late-request](bugs/call-after-late-request.md)
- [callee-tag-in-relay-command](bugs/callee-tag-in-relay-command.md)
- [early-media-in-previous-call](bugs/early-media-in-previous-call.md)
- [equal-call-id-unrelated-hosts](bugs/equal-call-id-unrelated-hosts.md)
- [equal-ssrc-rtcp-in-proxy-outage](bugs/equal-ssrc-rtcp-in-proxy-outage.md)
- [fragment-id-reused-after-loss](bugs/fragment-id-reused-after-loss.md)
- [from-tag-after-answer](bugs/from-tag-after-answer.md)
- [from-tag-changes-case](bugs/from-tag-changes-case.md)
- [late-answer-takes-reused-port](bugs/late-answer-takes-reused-port.md)
- [late-reinvite-joins-next-call](bugs/late-reinvite-joins-next-call.md)
- [late-request-through-relay](bugs/late-request-through-relay.md)
- [later-call-revises-sealed-call](bugs/later-call-revises-sealed-call.md)
- [listed-call-id-not-found](bugs/listed-call-id-not-found.md)
- [missed-retry-seals-rejected-call-no-gap](bugs/missed-retry-seals-rejected-call-no-gap.md)
- [next-call-delays-seal-after-upgrade](bugs/next-call-delays-seal-after-upgrade.md)
- [next-call-ends-with-late-bye](bugs/next-call-ends-with-late-bye.md)
- [next-call-repeats-paused-rtp](bugs/next-call-repeats-paused-rtp.md)
- [outage-hides-outcome-and-next-invite](bugs/outage-hides-outcome-and-next-invite.md)
- [overlapping-calls-with-one-leg-id](bugs/overlapping-calls-with-one-leg-id.md)
- [provisional-dump-hides-outage](bugs/provisional-dump-hides-outage.md)
- [quick-redial-without-bye](bugs/quick-redial-without-bye.md)
- [reinvite-failover-same-cseq](bugs/reinvite-failover-same-cseq.md)
- [reinvite-to-caller-without-tag](bugs/reinvite-to-caller-without-tag.md)
- [relay-loses-session-and-reuses-port](bugs/relay-loses-session-and-reuses-port.md)
- [repeated-answer-is-permanent-hold](bugs/repeated-answer-is-permanent-hold.md)
- [repeated-dialog-after-outage](bugs/repeated-dialog-after-outage.md)
- [repeated-packet-reorders-dump](bugs/repeated-packet-reorders-dump.md)
- [retry-after-callee-update-splits-call](bugs/retry-after-callee-update-splits-call.md)
- [retry-after-early-update-splits-call](bugs/retry-after-early-update-splits-call.md)
- [retry-with-to-tag](bugs/retry-with-to-tag.md)
- [reused-relay-call-id](bugs/reused-relay-call-id.md)
- [same-call-id-and-branch-next-call](bugs/same-call-id-and-branch-next-call.md)
- [sctp-restart-same-tsn](bugs/sctp-restart-same-tsn.md)
- [second-answer-splits-after-outage](bugs/second-answer-splits-after-outage.md)
- [second-invite-in-answered-call](bugs/second-invite-in-answered-call.md)
- [second-relay-session-ends-call](bugs/second-relay-session-ends-call.md)
- [silent-node-hides-next-call](bugs/silent-node-hides-next-call.md)
- [stale-sender-beside-next-call](bugs/stale-sender-beside-next-call.md)
- [tcp-late-retransmission](bugs/tcp-late-retransmission.md)
- [ufo-datagram-split](bugs/ufo-datagram-split.md)
- [upgrade-test-late-revision](bugs/upgrade-test-late-revision.md)

### Media on reused or shared ports

- [continuing-sender-behind-nat](bugs/continuing-sender-behind-nat.md)
- [continuing-sender-under-a-silent-proxy](bugs/continuing-sender-under-a-silent-proxy.md)
- [early-media-entered-the-previous-call](bugs/early-media-entered-the-previous-call.md)
- [early-rtcp-to-offer-with-mux](bugs/early-rtcp-to-offer-with-mux.md)
- [echo-after-bye-joined-another-call](bugs/echo-after-bye-joined-another-call.md)
- [equal-payloads-withhold-a-stream](bugs/equal-payloads-withhold-a-stream.md)
- [failover-in-partition-withholds-caller](bugs/failover-in-partition-withholds-caller.md)
- [foreign-media-behind-contact-host-name](bugs/foreign-media-behind-contact-host-name.md)
- [foreign-media-behind-two-proxies](bugs/foreign-media-behind-two-proxies.md)
- [gateway-reboot-withholds-later-streams](bugs/gateway-reboot-withholds-later-streams.md)
- [keepalive-withholds-audio](bugs/keepalive-withholds-audio.md)
- [late-binding-precedes-relay-session](bugs/late-binding-precedes-relay-session.md)
- [late-offer-gives-foreign-media](bugs/late-offer-gives-foreign-media.md)
- [media-on-reserved-ports](bugs/media-on-reserved-ports.md)
- [mirror-port-reordered-fragment](bugs/mirror-port-reordered-fragment.md)
- [needless-gap-for-unannounced-early-media](bugs/needless-gap-for-unannounced-early-media.md)
- [offer-in-183-gives-foreign-media](bugs/offer-in-183-gives-foreign-media.md)
- [padded-keepalives-withheld](bugs/padded-keepalives-withheld.md)
- [partition-drops-rtcp](bugs/partition-drops-rtcp.md)
- [partition-withholds-calls](bugs/partition-withholds-calls.md)
- [port-only-in-relay-control](bugs/port-only-in-relay-control.md)
- [proxy-partition-loses-early-media](bugs/proxy-partition-loses-early-media.md)
- [proxy-restart-withholds-media](bugs/proxy-restart-withholds-media.md)
- [relay-forwards-foreign-stun](bugs/relay-forwards-foreign-stun.md)
- [relay-rewrites-stale-report](bugs/relay-rewrites-stale-report.md)
- [report-queries-lost](bugs/report-queries-lost.md)
- [rtcp-on-unannounced-default-port](bugs/rtcp-on-unannounced-default-port.md)
- [rtp-aggregate-read-as-ng](bugs/rtp-aggregate-read-as-ng.md)
- [rtpproxy-command-variants](bugs/rtpproxy-command-variants.md)
- [shared-port-stream-goes-to-other-call](bugs/shared-port-stream-goes-to-other-call.md)
- [silent-gateway-gives-foreign-media](bugs/silent-gateway-gives-foreign-media.md)
- [silent-stale-sender](bugs/silent-stale-sender.md)
- [single-port-server-swaps-calls](bugs/single-port-server-swaps-calls.md)
- [stale-sender-with-other-codec](bugs/stale-sender-with-other-codec.md)
- [stale-sender-with-other-codec-withheld](bugs/stale-sender-with-other-codec-withheld.md)
- [stale-unsealed-markers](bugs/stale-unsealed-markers.md)
- [t38-read-as-rtpproxy](bugs/t38-read-as-rtpproxy.md)
- [topoh-keepalive-lost](bugs/topoh-keepalive-lost.md)
- [turn-foreign-media](bugs/turn-foreign-media.md)
- [turn-foreign-request](bugs/turn-foreign-request.md)
- [voicemail-without-rtcp](bugs/voicemail-without-rtcp.md)
- [websocket-keepalive-before-message](bugs/websocket-keepalive-before-message.md)
- [withheld-file-is-empty](bugs/withheld-file-is-empty.md)
- [withheld-track-emitted-twice](bugs/withheld-track-emitted-twice.md)

### Outages that hid signaling, and ends that were inferred

- [bye-after-four-idle-hours](bugs/bye-after-four-idle-hours.md)
- [bypass-gap-awaits-unrelated-node](bugs/bypass-gap-awaits-unrelated-node.md)
- [call-in-progress-stays-sealed](bugs/call-in-progress-stays-sealed.md)
- [channel-queries-lost](bugs/channel-queries-lost.md)
- [empty-range-gives-gap](bugs/empty-range-gives-gap.md)
- [encrypted-turn-no-gap](bugs/encrypted-turn-no-gap.md)
- [external-part-false-gap](bugs/external-part-false-gap.md)
- [failover-during-setup-no-gap](bugs/failover-during-setup-no-gap.md)
- [frames-lost-before-the-hook](bugs/frames-lost-before-the-hook.md)
- [held-call-sealed-after-reboot](bugs/held-call-sealed-after-reboot.md)
- [held-call-without-bye](bugs/held-call-without-bye.md)
- [hidden-failover-sealed-as-rejected](bugs/hidden-failover-sealed-as-rejected.md)
- [hot-row-stalls-sealing](bugs/hot-row-stalls-sealing.md)
- [ice-direct-path-sealed-early](bugs/ice-direct-path-sealed-early.md)
- [incomplete-message-gap-on-other-node](bugs/incomplete-message-gap-on-other-node.md)
- [incomplete-message-gap-too-short](bugs/incomplete-message-gap-too-short.md)
- [internal-hops-give-gaps](bugs/internal-hops-give-gaps.md)
- [late-lookup-gives-row-loss-gap](bugs/late-lookup-gives-row-loss-gap.md)
- [missed-end-delays-seal](bugs/missed-end-delays-seal.md)
- [missed-first-attempt-no-gap](bugs/missed-first-attempt-no-gap.md)
- [missed-invite-after-call-without-bye](bugs/missed-invite-after-call-without-bye.md)
- [missed-invite-gap-too-short](bugs/missed-invite-gap-too-short.md)
- [missed-reinvite-on-gateway-no-gap](bugs/missed-reinvite-on-gateway-no-gap.md)
- [missed-reinvite-to-new-node-no-gap](bugs/missed-reinvite-to-new-node-no-gap.md)
- [missed-start-outlives-data](bugs/missed-start-outlives-data.md)
- [missing-answer-gives-no-gap](bugs/missing-answer-gives-no-gap.md)
- [missing-unused-interface](bugs/missing-unused-interface.md)
- [msrp-message-lost](bugs/msrp-message-lost.md)
- [notify-after-bye](bugs/notify-after-bye.md)
- [one-sided-bye-never-ends](bugs/one-sided-bye-never-ends.md)
- [partition-restart-loses-media](bugs/partition-restart-loses-media.md)
- [provisional-dump-of-missed-setup](bugs/provisional-dump-of-missed-setup.md)
- [proxy-behind-outside-hop-no-gap](bugs/proxy-behind-outside-hop-no-gap.md)
- [reboot-forgets-interface-use](bugs/reboot-forgets-interface-use.md)
- [reinvite-failover-at-callee](bugs/reinvite-failover-at-callee.md)
- [rejected-bye-ends-dialog](bugs/rejected-bye-ends-dialog.md)
- [rejected-cancel-seals-late](bugs/rejected-cancel-seals-late.md)
- [replay-divergence-duplicates](bugs/replay-divergence-duplicates.md)
- [restart-forgets-interface-use](bugs/restart-forgets-interface-use.md)
- [restart-writes-unreplayable-log](bugs/restart-writes-unreplayable-log.md)
- [retransmission-on-second-interface](bugs/retransmission-on-second-interface.md)
- [sealed-in-progress](bugs/sealed-in-progress.md)
- [second-kill-during-replay](bugs/second-kill-during-replay.md)
- [short-call-precedes-offer-in-partition](bugs/short-call-precedes-offer-in-partition.md)
- [skipped-tcp-gap-too-late](bugs/skipped-tcp-gap-too-late.md)
- [stalled-storage-seals-calls](bugs/stalled-storage-seals-calls.md)
- [takeover-leaves-false-gaps](bugs/takeover-leaves-false-gaps.md)
- [takeover-omits-overflow-gap](bugs/takeover-omits-overflow-gap.md)
- [unreadable-sdp-gap-on-other-node](bugs/unreadable-sdp-gap-on-other-node.md)
- [unstored-sip-delays-seal](bugs/unstored-sip-delays-seal.md)
- [upgrade-test-short-gaps](bugs/upgrade-test-short-gaps.md)
- [writes-hang-after-partition](bugs/writes-hang-after-partition.md)

### Protocol forms and kernel behaviour

- [all-holds-start-at-once](bugs/all-holds-start-at-once.md)
- [announced-media-not-followed](bugs/announced-media-not-followed.md)
- [announcement-before-answer-splits-call](bugs/announcement-before-answer-splits-call.md)
- [answer-after-attempt-timeout](bugs/answer-after-attempt-timeout.md)
- [answer-after-early-update](bugs/answer-after-early-update.md)
- [answer-reorders-media-sections](bugs/answer-reorders-media-sections.md)
- [body-joins-next-request](bugs/body-joins-next-request.md)
- [channel-on-another-node](bugs/channel-on-another-node.md)
- [compressed-multipart](bugs/compressed-multipart.md)
- [documented-attribution-exceptions](bugs/documented-attribution-exceptions.md)
- [dropped-peer-updates](bugs/dropped-peer-updates.md)
- [early-dialog-never-ends](bugs/early-dialog-never-ends.md)
- [encapsulations-skipped](bugs/encapsulations-skipped.md)
- [export-fence-lost-at-restart](bugs/export-fence-lost-at-restart.md)
- [failed-reinvite-after-183](bugs/failed-reinvite-after-183.md)
- [false-findings-of-forks](bugs/false-findings-of-forks.md)
- [final-status-from-failed-gateway](bugs/final-status-from-failed-gateway.md)
- [gro-aggregate-skipped](bugs/gro-aggregate-skipped.md)
- [grpc-status-ignored](bugs/grpc-status-ignored.md)
- [http-server-faults](bugs/http-server-faults.md)
- [icmp-errors-after-short-call](bugs/icmp-errors-after-short-call.md)
- [id-resolves-to-another-call](bugs/id-resolves-to-another-call.md)
- [identity-overwritten](bugs/identity-overwritten.md)
- [invite-retransmitted-after-503](bugs/invite-retransmitted-after-503.md)
- [late-stream-withheld-in-large-cluster](bugs/late-stream-withheld-in-large-cluster.md)
- [later-hop-escapes-rule](bugs/later-hop-escapes-rule.md)
- [malformed-start-line](bugs/malformed-start-line.md)
- [media-outside-current-sdp](bugs/media-outside-current-sdp.md)
- [mgcp-endpoint-name-case](bugs/mgcp-endpoint-name-case.md)
- [mgcp-host-name-sdp](bugs/mgcp-host-name-sdp.md)
- [mgcp-transaction-id-two-agents](bugs/mgcp-transaction-id-two-agents.md)
- [mpls-in-udp-label](bugs/mpls-in-udp-label.md)
- [namespace-recreated](bugs/namespace-recreated.md)
- [new-call-briefly-listed-as-two](bugs/new-call-briefly-listed-as-two.md)
- [new-call-not-found](bugs/new-call-not-found.md)
- [overlapping-calls-are-one](bugs/overlapping-calls-are-one.md)
- [peer-update-crash-loop](bugs/peer-update-crash-loop.md)
- [previous-release-ignores-filters](bugs/previous-release-ignores-filters.md)
- [previous-release-omits-packets](bugs/previous-release-omits-packets.md)
- [proxy-counts-calls-of-failed-media-node](bugs/proxy-counts-calls-of-failed-media-node.md)
- [pseudowire-read-as-ip](bugs/pseudowire-read-as-ip.md)
- [ready-without-peers](bugs/ready-without-peers.md)
- [refused-record-stops-sniffer](bugs/refused-record-stops-sniffer.md)
- [reinvite-with-lower-cseq](bugs/reinvite-with-lower-cseq.md)
- [release-changes-bytes-of-a-revision](bugs/release-changes-bytes-of-a-revision.md)
- [reordered-request-loses-media](bugs/reordered-request-loses-media.md)
- [sctp-interleaved-data](bugs/sctp-interleaved-data.md)
- [sdp-under-multipart-type](bugs/sdp-under-multipart-type.md)
- [second-sdp-part](bugs/second-sdp-part.md)
- [simulated-timestamp-error](bugs/simulated-timestamp-error.md)
- [simultaneous-callees-overwritten](bugs/simultaneous-callees-overwritten.md)
- [sipp-aborts-under-load](bugs/sipp-aborts-under-load.md)
- [status-lag-omits-backlog](bugs/status-lag-omits-backlog.md)
- [tcx-program-attached-first](bugs/tcx-program-attached-first.md)
- [tls-journal-ends-at-failed-write](bugs/tls-journal-ends-at-failed-write.md)
- [turn-media-on-another-node](bugs/turn-media-on-another-node.md)
- [unversioned-registration-ignored](bugs/unversioned-registration-ignored.md)
- [websocket-first-frame-not-copied](bugs/websocket-first-frame-not-copied.md)
- [websocket-invite-after-control-frame](bugs/websocket-invite-after-control-frame.md)
