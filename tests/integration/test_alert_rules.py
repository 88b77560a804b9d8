"""Each Prometheus rule fires on the metrics of its fault, and on no others."""

import json

import pytest
import yaml

from tools.harness.processes import REPOSITORY_ROOT, run_command

RULES_FILE = REPOSITORY_ROOT / "packaging/monitoring/alerts.yml"
RULES = {rule["alert"]: rule for group in yaml.safe_load(RULES_FILE.read_text())["groups"]
         for rule in group["rules"]}
# Longer than any rule's range plus its `for` duration.
PHASE_MINUTES = 70

CARRIER = 'peer="198.18.0.9",direction="outbound"'

# A counter's value is its increase per minute. Metrics that are not listed are 0.
HEALTHY_METRICS = {
    "up": 1,
    "callcap_ready": 1,
    'callcap_node_info node="scraped"': 1,
    'callcap_cluster_node_up node="relay"': 1,
    # The rules of this node's own metrics report its alerts.
    'callcap_cluster_node_alerts node="scraped",severity="problem"': 1,
    'callcap_cluster_node_alerts node="scraped",severity="warning"': 1,
    "callcap_etcd_connected": 1,
    "callcap_certificate_validity_seconds": 31 * 86400,
    "callcap_sniffer_observations_total": 1_000_000,
    "callcap_sniffer_ambiguous_packets_total": 900,
    "callcap_sniffer_publish_lag_seconds": 11,
    "callcap_index_sealed_calls_total": 1000,
    "callcap_index_calls_with_gaps_total": 9,
    f"callcap_peer_attempts {CARRIER}": 100,
    f"callcap_peer_answered_attempts {CARRIER}": 6,
    f'callcap_peer_attempts_by_status {CARRIER},status="5xx"': 29,
    f"callcap_peer_rated_calls {CARRIER}": 100,
    f"callcap_peer_poor_audio_calls {CARRIER}": 19,
    'callcap_node_rated_calls node="relay"': 100,
    "callcap_retention_seconds": 1000,
    "callcap_store_write_bytes_per_second": 10,
    "callcap_store_stored_bytes": 10_000,
    "callcap_store_disk_free_bytes": 2100,
    "callcap_store_disk_total_bytes": 16_000,
}
METRIC_FAULTS = {
    "CallcapLateSeal": [{"callcap_index_late_seals_total": 1}],
    "CallcapUnreadableSegments": [{"callcap_store_unreadable_segments": 1}],
    "CallcapDegradedSegments": [{"callcap_store_degraded_segments": 1}],
    "CallcapReducedFailureTolerance": [{"callcap_store_reduced_tolerance_segments": 1}],
    "CallcapCertificateExpiring": [{"callcap_certificate_validity_seconds": 29 * 86400}],
    "CallcapAmbiguousPackets": [{"callcap_sniffer_ambiguous_packets_total": 1100}],
    "CallcapNodeDown": [{"up": 0}, {"callcap_ready": 0}],
    "CallcapNodeUnreachable": [{'callcap_cluster_node_up node="relay"': 0}],
    "CallcapUnscrapedNodeProblem": [{'callcap_cluster_node_alerts node="relay",severity="problem"': 1}],
    "CallcapUnscrapedNodeWarning": [{'callcap_cluster_node_alerts node="relay",severity="warning"': 1}],
    "CallcapEtcdUnreachable": [{"callcap_etcd_connected": 0}],
    "CallcapPacketsDropped": [{"callcap_sniffer_dropped_packets_total": 1}],
    "CallcapPublishLag": [{"callcap_sniffer_publish_lag_seconds": 19}],
    "CallcapCallsWithGaps": [{"callcap_index_calls_with_gaps_total": 12}],
    "CallcapPeerFailing": [{f'callcap_peer_attempts_by_status {CARRIER},status="none"': 2}],
    "CallcapPeerNotAnswering": [{f"callcap_peer_answered_attempts {CARRIER}": 4}],
    "CallcapPeerPoorAudio": [{f"callcap_peer_poor_audio_calls {CARRIER}": 21}],
    "CallcapNodePoorAudio": [{'callcap_node_poor_audio_calls node="relay"': 21}],
    "CallcapSlowFetch": [{"callcap_api_slow_fetches_total": 1}],
    "CallcapFetchUnavailable": [{"callcap_api_unavailable_total": 1}],
    "CallcapSheddingCalls": [{"callcap_sniffer_shed_calls_total": 1}],
    "CallcapStorageAlmostFull": [{"callcap_store_disk_free_bytes": 1800}],
    "CallcapRetentionDoesNotFit": [{"callcap_store_write_bytes_per_second": 13}],
}
# The other rules report the alert that a node raises.
FAULTS = [(name, metrics) for name, rule in RULES.items()
          for metrics in METRIC_FAULTS.get(name, [{f"callcap_alert kind=\"{rule['labels']['kind']}\"": 1}])]


def make_series(metric, instance, phase_values):
    name, _, label = metric.partition(" ")
    samples = []
    for value in phase_values:
        for _ in range(PHASE_MINUTES):
            samples.append(value + (samples[-1] if samples and name.endswith("_total") else 0))
    return {"series": f'{name}{{job="callcap",instance="{instance}",{label}}}',
            "values": " ".join(map(str, samples))}


def make_expectation(phase_index, alert_names):
    return {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{(phase_index + 1) * PHASE_MINUTES - 5}m",
            "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in alert_names]}


def run_rule_test(series, expectations, directory):
    test_file = directory / "test.yml"
    test_file.write_text(json.dumps({
        "rule_files": [str(RULES_FILE)], "evaluation_interval": "5m",
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": expectations}]}))
    run_command("promtool", "test", "rules", test_file)


@pytest.mark.parametrize("alert_name, fault_metrics", FAULTS, ids=[name for name, _ in FAULTS])
def test_rule_fires_only_during_its_fault(alert_name, fault_metrics, tmp_path):
    series = []
    zero_metrics = {metric: 0 for _, metrics in FAULTS for metric in metrics}
    for metric, value in (zero_metrics | HEALTHY_METRICS).items():
        values = [value, fault_metrics.get(metric, value), value]
        series.append(make_series(metric, "faulty", values))
        # All API nodes report the state of another node.
        is_shared = metric.startswith(("callcap_cluster_", "callcap_peer_"))
        series.append(make_series(metric, "healthy", values if is_shared else [value] * 3))
    expectations = [make_expectation(0, []), make_expectation(1, [alert_name]), make_expectation(2, [])]
    run_rule_test(series, expectations, tmp_path)


def test_node_in_maintenance_is_down_without_an_alert_until_that_ends(tmp_path):
    series = [make_series("up", "relay", [1, 0, 0]),
              make_series('callcap_node_info node="relay"', "relay", [1]),
              make_series('callcap_cluster_node_up node="relay"', "api", [1, 0, 0]),
              make_series('callcap_cluster_node_maintenance node="relay"', "api", [1, 1, 0])]
    expectations = [make_expectation(1, []),
                    make_expectation(2, ["CallcapNodeDown", "CallcapNodeUnreachable"])]
    run_rule_test(series, expectations, tmp_path)


def test_every_metric_fault_has_a_rule():
    assert METRIC_FAULTS.keys() <= RULES.keys()
