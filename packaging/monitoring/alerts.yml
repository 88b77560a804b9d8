# The label `kind` names the section of docs/operator/alerts.md that has the procedure.
groups:
  - name: callcap-sealing-and-durability
    rules:
      - alert: CallcapLateSeal
        expr: increase(callcap_index_late_seals_total[5m]) > 0
        labels: {severity: critical, kind: late_seals}
        annotations: {summary: "{{ $labels.instance }} sealed calls more than 60 s after their end."}
      - alert: CallcapUnreadableSegments
        expr: sum(callcap_store_unreadable_segments) > 0
        labels: {severity: critical, kind: unreadable_segments}
        annotations: {summary: "{{ $value }} segments cannot be read. Start the store nodes that are down."}
      - alert: CallcapDegradedSegments
        expr: sum(callcap_store_degraded_segments) > 0
        for: 1h
        labels: {severity: warning, kind: awaiting_repair}
        annotations: {summary: "{{ $value }} segments have not regained their full redundancy."}
      - alert: CallcapReducedFailureTolerance
        expr: sum(callcap_store_reduced_tolerance_segments) > 0 and on() count(callcap_ready) > 1
        for: 1h
        labels: {severity: warning, kind: reduced_failure_tolerance}
        annotations: {summary: "{{ $value }} segments do not survive the loss of two failure domains. Add store nodes."}
      - alert: CallcapCertificateExpiring
        expr: callcap_certificate_validity_seconds < 30 * 86400
        labels: {severity: warning, kind: certificate_expiring}
        annotations: {summary: "The certificate of {{ $labels.instance }} or its CA expires in {{ $value | humanizeDuration }}."}
      - alert: CallcapCertificateWithoutRoles
        expr: callcap_alert{kind="certificate_without_roles"} == 1
        labels: {severity: warning, kind: certificate_without_roles}
        annotations: {summary: "The certificate of {{ $labels.instance }} names no roles, so its key gives access to all calls."}
      - alert: CallcapIndexReplicaBehind
        expr: callcap_alert{kind="index_replica_stale"} == 1
        for: 15m
        labels: {severity: warning, kind: index_replica_stale}
        annotations: {summary: "{{ $labels.instance }} has an index replica that may lack writes."}
      - alert: CallcapLogNotMirrored
        expr: callcap_alert{kind="log_not_mirrored"} == 1
        for: 1m
        labels: {severity: warning, kind: log_not_mirrored}
        annotations: {summary: "The capture log of {{ $labels.instance }} has only one copy."}

  - name: callcap-attribution
    rules:
      - alert: CallcapAmbiguousPackets
        expr: rate(callcap_sniffer_ambiguous_packets_total[15m]) > 0.001 * rate(callcap_sniffer_observations_total[15m])
        labels: {severity: warning, kind: ambiguous_packets}
        annotations: {summary: "{{ $labels.instance }} withholds over 0.1% of packets, because their call is undecidable."}

  - name: callcap-gaps
    rules:
      - alert: CallcapNodeDown
        expr: >-
          (up{job="callcap"} == 0 or callcap_ready == 0) unless on (instance)
          (last_over_time(callcap_node_info[1d]) and on (node) callcap_cluster_node_maintenance == 1)
        for: 1m
        labels: {severity: critical, kind: node_down}
        annotations: {summary: "{{ $labels.instance }} is down or not ready. `callcap status` gives the reason."}
      - alert: CallcapNodeUnreachable
        expr: max by (node) (callcap_cluster_node_up) == 0 unless on (node) callcap_cluster_node_maintenance == 1
        for: 1m
        labels: {severity: critical, kind: node_down}
        annotations: {summary: "Node {{ $labels.node }} answers no API node."}
      - alert: CallcapUnscrapedNodeProblem
        expr: max by (node) (callcap_cluster_node_alerts{severity="problem"}) > 0 unless on (node) callcap_node_info
        for: 2m
        labels: {severity: critical, kind: unscraped_node}
        annotations: {summary: '{{ or $labels.node "The cluster" }} has a problem. `callcap status` names it.'}
      - alert: CallcapUnscrapedNodeWarning
        expr: max by (node) (callcap_cluster_node_alerts{severity="warning"}) > 0 unless on (node) callcap_node_info
        for: 2m
        labels: {severity: warning, kind: unscraped_node}
        annotations: {summary: '{{ or $labels.node "The cluster" }} has a warning. `callcap status` names it.'}
      - alert: CallcapEtcdUnreachable
        expr: callcap_etcd_connected == 0
        for: 15m
        labels: {severity: warning, kind: etcd_unreachable}
        annotations: {summary: "{{ $labels.instance }} cannot reach etcd, so it misses new nodes and addresses."}
      - alert: CallcapPacketsDropped
        expr: increase(callcap_sniffer_dropped_packets_total[5m]) > 0
        labels: {severity: warning, kind: packets_dropped}
        annotations: {summary: "A capture ring overflowed on {{ $labels.instance }}."}
      - alert: CallcapPublishLag
        expr: callcap_sniffer_publish_lag_seconds > 18
        for: 1m
        labels: {severity: warning, kind: publish_lag}
        annotations: {summary: "{{ $labels.instance }} publishes so late that its calls are first sealed with gaps."}
      - alert: CallcapCallsWithGaps
        expr: sum(rate(callcap_index_calls_with_gaps_total[15m])) > 0.01 * sum(rate(callcap_index_sealed_calls_total[15m]))
        labels: {severity: warning, kind: calls_with_gaps}
        annotations: {summary: "Over 1% of calls are sealed with gaps."}

  # Every API node reports the same figures, for the calls that ended in the last 5 minutes.
  - name: callcap-traffic
    rules:
      - alert: CallcapPeerFailing
        expr: >-
          sum by (peer) (max by (peer, status) (callcap_peer_attempts_by_status{direction="outbound", status=~"5xx|none"}))
          / (max by (peer) (callcap_peer_attempts{direction="outbound"}) >= 20) > 0.3
        for: 5m
        labels: {severity: warning, kind: peer_failing}
        annotations: {summary: "{{ $value | humanizePercentage }} of the attempts to {{ $labels.peer }} get 5xx or no final response."}
      - alert: CallcapPeerNotAnswering
        expr: >-
          max by (peer) (callcap_peer_answered_attempts{direction="outbound"})
          / (max by (peer) (callcap_peer_attempts{direction="outbound"}) >= 50) < 0.05
        for: 5m
        labels: {severity: warning, kind: peer_failing}
        annotations: {summary: "{{ $labels.peer }} answers {{ $value | humanizePercentage }} of its attempts."}
      - alert: CallcapPeerPoorAudio
        expr: max by (peer) (callcap_peer_poor_audio_calls / (callcap_peer_rated_calls >= 20)) > 0.2
        for: 5m
        labels: {severity: warning, kind: poor_audio}
        annotations: {summary: "{{ $value | humanizePercentage }} of the calls with {{ $labels.peer }} have a MOS below 3.5."}
      - alert: CallcapNodePoorAudio
        expr: max by (node) (callcap_node_poor_audio_calls / (callcap_node_rated_calls >= 20)) > 0.2
        for: 5m
        labels: {severity: warning, kind: poor_audio}
        annotations: {summary: "{{ $value | humanizePercentage }} of the calls through {{ $labels.node }} have a MOS below 3.5."}

  - name: callcap-fetch
    rules:
      - alert: CallcapSlowFetch
        expr: increase(callcap_api_slow_fetches_total[15m]) > 0
        labels: {severity: warning, kind: slow_fetches}
        annotations: {summary: "A fetch through {{ $labels.instance }} took more than 5 s."}
      - alert: CallcapFetchUnavailable
        expr: increase(callcap_api_unavailable_total[15m]) > 0
        labels: {severity: critical, kind: index_unavailable}
        annotations: {summary: "{{ $labels.instance }} answered `unavailable`."}

  - name: callcap-overload
    rules:
      - alert: CallcapSheddingCalls
        expr: increase(callcap_sniffer_shed_calls_total[5m]) > 0
        labels: {severity: critical, kind: shedding_calls}
        annotations: {summary: "{{ $labels.instance }} sheds new calls. `callcap status` gives the reason."}
      - alert: CallcapStorageAlmostFull
        expr: sum(callcap_store_disk_free_bytes) < 0.125 * sum(callcap_store_disk_total_bytes)
        labels: {severity: warning, kind: disk_full}
        annotations: {summary: "Under 1/8 of the disk space is free. At 1/16, new calls are shed."}
      - alert: CallcapRetentionDoesNotFit
        expr: >-
          sum((callcap_store_write_bytes_per_second - callcap_store_early_expiry_bytes_per_second
          or callcap_store_write_bytes_per_second) * callcap_retention_seconds)
          > sum(callcap_store_stored_bytes + callcap_store_disk_free_bytes - callcap_store_disk_total_bytes / 16)
        for: 1h
        labels: {severity: warning, kind: retention_does_not_fit}
        annotations: {summary: "The disks will be full before the first calls expire."}

  - name: callcap-node-alerts
    rules:
      - alert: CallcapNodeStarting
        expr: callcap_alert{kind="node_starting"} == 1
        for: 2m
        labels: {severity: warning, kind: node_starting}
        annotations: {summary: "{{ $labels.instance }} has not finished starting."}
      - alert: CallcapClockUnconfirmed
        expr: callcap_alert{kind="clock_unconfirmed"} == 1
        for: 1m
        labels: {severity: critical, kind: clock_unconfirmed}
        annotations: {summary: "{{ $labels.instance }} exchanges no data, because no majority has confirmed its time."}
      - alert: CallcapClockError
        expr: callcap_alert{kind="clock_error"} == 1
        for: 5m
        labels: {severity: warning, kind: clock_error}
        annotations: {summary: "{{ $labels.instance }} may be over 200 ms from cluster time."}
      - alert: CallcapWallClockWrong
        expr: callcap_alert{kind="wall_clock_wrong"} == 1
        for: 5m
        labels: {severity: warning, kind: wall_clock_wrong}
        annotations: {summary: "{{ $labels.instance }} has a wall clock that is over 1 s from cluster time."}
      - alert: CallcapExpiryDelayed
        expr: callcap_alert{kind="expiry_delayed"} == 1
        for: 5m
        labels: {severity: warning, kind: expiry_delayed}
        annotations: {summary: "{{ $labels.instance }} expires calls late, because the time stepped or no node ran."}
      - alert: CallcapPeersUnreachable
        expr: callcap_alert{kind="peers_unreachable"} == 1
        for: 1m
        labels: {severity: critical, kind: peers_unreachable}
        annotations: {summary: "{{ $labels.instance }} gets no answer from the other nodes."}
      - alert: CallcapRetentionMismatch
        expr: callcap_alert{kind="retention_mismatch"} == 1
        for: 30m
        labels: {severity: warning, kind: retention_mismatch}
        annotations: {summary: "The retention options of {{ $labels.instance }} are not in effect."}
      - alert: CallcapPeerRefused
        expr: callcap_alert{kind="peer_refused"} == 1
        for: 1m
        labels: {severity: warning, kind: peer_refused}
        annotations: {summary: "{{ $labels.instance }} refuses requests that a node's name or roles do not allow."}
      - alert: CallcapDiskAlmostFull
        expr: callcap_alert{kind="disk_almost_full"} == 1
        for: 15m
        labels: {severity: warning, kind: disk_almost_full}
        annotations: {summary: "{{ $labels.instance }} has under 1/8 of its disk free."}
      - alert: CallcapHookInactive
        expr: callcap_alert{kind="hook_inactive"} == 1
        for: 1m
        labels: {severity: critical, kind: hook_inactive}
        annotations: {summary: "{{ $labels.instance }} does not see its traffic, because its hook is detached or hidden."}
      - alert: CallcapDuplicateAddress
        expr: callcap_alert{kind="duplicate_address"} == 1
        for: 15m
        labels: {severity: warning, kind: duplicate_address}
        annotations: {summary: "{{ $labels.instance }} has an address that another node of its site has registered."}
      - alert: CallcapHepLate
        expr: callcap_alert{kind="hep_late"} == 1
        for: 1m
        labels: {severity: critical, kind: hep_late}
        annotations: {summary: "{{ $labels.instance }} gets HEP copies that are late or have a wrong timestamp."}
      - alert: CallcapHepUnlistedSender
        expr: callcap_alert{kind="hep_unlisted_sender"} == 1
        for: 1m
        labels: {severity: critical, kind: hep_unlisted_sender}
        annotations: {summary: "{{ $labels.instance }} ignores HEP from a host that is not in hep-sender."}
      - alert: CallcapTlsUndecrypted
        expr: callcap_alert{kind="tls_undecrypted"} == 1
        for: 1m
        labels: {severity: warning, kind: tls_undecrypted}
        annotations: {summary: "{{ $labels.instance }} cannot decrypt some SIP over TLS."}
      - alert: CallcapTlsKeyLogUnreadable
        expr: callcap_alert{kind="tls_key_log_unreadable"} == 1
        for: 1m
        labels: {severity: critical, kind: tls_key_log_unreadable}
        annotations: {summary: "{{ $labels.instance }} cannot read a TLS key log."}
      - alert: CallcapUnboundRtp
        expr: callcap_alert{kind="unbound_rtp"} == 1
        for: 15m
        labels: {severity: warning, kind: unbound_rtp}
        annotations: {summary: "{{ $labels.instance }} sends RTP that no captured signaling names."}
      - alert: CallcapPacketsUnaccounted
        expr: callcap_alert{kind="packets_unaccounted"} == 1
        for: 1m
        labels: {severity: critical, kind: packets_unaccounted}
        annotations: {summary: "{{ $labels.instance }} read packets that it neither stored nor recorded as missing."}
      - alert: CallcapTableFull
        expr: callcap_alert{kind="table_full"} == 1
        for: 1m
        labels: {severity: critical, kind: table_full}
        annotations: {summary: "{{ $labels.instance }} has a table that is full."}
      - alert: CallcapLogWriteFailed
        expr: callcap_alert{kind="log_write_failed"} == 1
        for: 1m
        labels: {severity: warning, kind: log_write_failed}
        annotations: {summary: "{{ $labels.instance }} cannot write its capture log."}
      - alert: CallcapMirrorLagging
        expr: callcap_alert{kind="mirror_lagging"} == 1
        for: 2m
        labels: {severity: warning, kind: mirror_lagging}
        annotations: {summary: "{{ $labels.instance }} has a mirror that lags, so its loss could lose over 250 ms."}
      - alert: CallcapPeerUpdatesDropped
        expr: callcap_alert{kind="peer_updates_dropped"} == 1
        for: 1m
        labels: {severity: warning, kind: peer_updates_dropped}
        annotations: {summary: "{{ $labels.instance }} has dropped updates for an unreachable node."}
      - alert: CallcapDiskFull
        expr: callcap_alert{kind="disk_full"} == 1
        for: 1m
        labels: {severity: critical, kind: disk_full}
        annotations: {summary: "{{ $labels.instance }} has no space for further calls."}
      - alert: CallcapStoreFailed
        expr: callcap_alert{kind="store_failed"} == 1
        for: 2m
        labels: {severity: critical, kind: store_failed}
        annotations: {summary: "{{ $labels.instance }} cannot store calls."}
      - alert: CallcapTooFewFailureDomains
        expr: callcap_alert{kind="too_few_failure_domains"} == 1
        for: 15m
        labels: {severity: warning, kind: too_few_failure_domains}
        annotations: {summary: "{{ $labels.instance }} has too few failure domains for its data."}
      - alert: CallcapAwaitingRepair
        expr: callcap_alert{kind="awaiting_repair"} == 1
        for: 30m
        labels: {severity: warning, kind: awaiting_repair}
        annotations: {summary: "{{ $labels.instance }} has data that awaits repair."}
      - alert: CallcapUnlinkedLegs
        expr: callcap_alert{kind="unlinked_legs"} == 1
        for: 1m
        labels: {severity: warning, kind: unlinked_legs}
        annotations: {summary: "The B2BUA on {{ $labels.instance }} sends legs that cannot be linked to their calls."}
      - alert: CallcapObjectStoreDelayed
        expr: callcap_alert{kind="object_store_delayed"} == 1
        for: 15m
        labels: {severity: warning, kind: object_store_delayed}
        annotations: {summary: "{{ $labels.instance }} cannot move segments to the object store in time."}
      - alert: CallcapObjectsUnreadable
        expr: callcap_alert{kind="objects_unreadable"} == 1
        for: 1m
        labels: {severity: critical, kind: objects_unreadable}
        annotations: {summary: "An API node cannot read the objects of {{ $labels.instance }}."}
      - alert: CallcapObjectsLost
        expr: callcap_alert{kind="objects_lost"} == 1
        for: 1m
        labels: {severity: critical, kind: objects_lost}
        annotations: {summary: "{{ $labels.instance }} finds objects missing in the object store."}
      - alert: CallcapIndexRowsLost
        expr: callcap_alert{kind="index_rows_lost"} == 1
        for: 1m
        labels: {severity: warning, kind: index_rows_lost}
        annotations: {summary: "The index on {{ $labels.instance }} may have lost rows."}
      - alert: CallcapIndexStorageFailed
        expr: callcap_alert{kind="index_storage_failed"} == 1
        for: 1m
        labels: {severity: critical, kind: index_storage_failed}
        annotations: {summary: "{{ $labels.instance }} cannot write its index."}
