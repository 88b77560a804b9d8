groups:
  - name: callcap-sealing-and-durability
    rules:
      - alert: CallcapLateSeal
        expr: increase(callcap_index_late_seals_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} sealed calls more than 60 s after their end."}
      - alert: CallcapUnreadableSegments
        expr: sum(callcap_store_unreadable_segments) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} segments cannot be read. Start the store nodes that are down."}
      - alert: CallcapDegradedSegments
        expr: sum(callcap_store_degraded_segments) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} segments have not regained their full redundancy."}
      - alert: CallcapReducedFailureTolerance
        expr: sum(callcap_store_reduced_tolerance_segments) > 0 and on() count(callcap_ready) > 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} segments do not survive the loss of two failure domains. Add store nodes."}
      - alert: CallcapCertificateExpiring
        expr: callcap_certificate_validity_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} or its CA expires in {{ $value | humanizeDuration }}."}
      - alert: CallcapIndexReplicaBehind
        expr: callcap_index_catching_up_shards > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not count as a replica of {{ $value }} shards."}
      - alert: CallcapLogNotMirrored
        expr: callcap_sniffer_mirrored == 0 and on() count(callcap_ready) > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The capture log of {{ $labels.instance }} has only one copy."}

  - name: callcap-attribution
    rules:
      - alert: CallcapAmbiguousPackets
        expr: rate(callcap_sniffer_ambiguous_packets_total[15m]) > 0.001 * rate(callcap_sniffer_observations_total[15m])
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} withholds over 0.1% of packets, because their call is undecidable."}

  - name: callcap-gaps
    rules:
      - alert: CallcapNodeDown
        expr: up{job="callcap"} == 0 or callcap_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is down or not ready. `callcap status` gives the reason."}
      - alert: CallcapEtcdUnreachable
        expr: callcap_etcd_connected == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach etcd, so it misses new nodes and addresses."}
      - alert: CallcapPacketsDropped
        expr: increase(callcap_sniffer_dropped_packets_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A capture ring overflowed on {{ $labels.instance }}."}
      - alert: CallcapPublishLag
        expr: callcap_sniffer_publish_lag_seconds > 18
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} publishes so late that its calls are first sealed with gaps."}
      - alert: CallcapCallsWithGaps
        expr: sum(rate(callcap_index_calls_with_gaps_total[15m])) > 0.01 * sum(rate(callcap_index_sealed_calls_total[15m]))
        labels: {severity: warning}
        annotations: {summary: "Over 1% of calls are sealed with gaps."}

  - name: callcap-fetch
    rules:
      - alert: CallcapSlowFetch
        expr: increase(callcap_api_slow_fetches_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A fetch through {{ $labels.instance }} took more than 5 s."}
      - alert: CallcapFetchUnavailable
        expr: increase(callcap_api_unavailable_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} answered `unavailable`."}

  - name: callcap-overload
    rules:
      - alert: CallcapSheddingCalls
        expr: increase(callcap_sniffer_shed_calls_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} sheds new calls. `callcap status` gives the reason."}
      - alert: CallcapStorageAlmostFull
        expr: sum(callcap_store_disk_free_bytes) < 0.125 * sum(callcap_store_disk_total_bytes)
        labels: {severity: warning}
        annotations: {summary: "Under 1/8 of the disk space is free. At 1/16, new calls are shed."}
