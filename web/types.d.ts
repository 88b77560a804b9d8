// The parts of the API's JSON that the page reads. Times are RFC 3339.

interface Gap {
  node: string;
  start: string;
  end: string;
  reason: string;
  message?: string;
}

interface Finding {
  kind: string;
  message: string;
  node: string;
  start: string;
  end: string;
  evidence?: string;
  direction?: string;
  source?: string;
  destination?: string;
}

interface Leg {
  call_id: string;
  start: string;
  answered_at: string | null;
  end: string | null;
  final_status: number;
  evidence?: string;
  nodes: string[];
  possible_b2bua_nodes: string[];
  holds: {start: string; end: string | null}[];
}

interface HopObservation {
  node: string;
  interface: string;
  is_tapped: boolean;
  packet_count: number;
  loss_percent: number;
  jitter_ms: number;
  mos: number | null;
}

interface QualityPeriod {
  start: string;
  end: string;
  state: 'measured' | 'no_packets' | 'broken' | 'unknown';
  loss_percent?: number;
  late_percent?: number;
  jitter_ms?: number | null;
  mos?: number;
}

interface MediaHop {
  direction: string;
  source: string;
  destination: string;
  sdp_address: string | null;
  ssrc: number;
  codec: string;
  media_type: string;
  start: string;
  end: string;
  sent: HopObservation | null;
  received: HopObservation | null;
  icmp_error_count: number;
  reported?: {loss_percent: number; mos: number | null};
  receiver_rtcp: {
    start: string;
    end: string | null;
    report_count: number;
    report_block_count: number;
    cumulative_lost: number;
    loss_intervals: {start: string; end: string; lost_count: number}[];
  } | null;
  timeline?: QualityPeriod[];
  is_broken: boolean;
  is_not_forwarded: boolean;
  is_encrypted: boolean;
  is_playable: boolean;
  unplayable_codecs?: string[];
}

interface Manifest {
  id: string;
  state: string;
  revision: string;
  final_status: number;
  message?: string;
  call_ids: string[];
  from: string;
  to: string;
  start: string;
  end: string | null;
  end_reason?: string;
  is_end_confirmed?: boolean;
  complete_until?: string | null;
  final_sealed_at?: string | null;
  is_held?: boolean;
  may_include_other_call?: boolean;
  is_kept: boolean;
  packet_count: number;
  legs: Leg[];
  gaps: Gap[];
  possible_gaps: Gap[];
  other_outages: Gap[];
  outages_final_at: string | null;
  findings: Finding[];
  media_path: MediaHop[];
  fax: {outcome: 'completed' | 'failed' | 'unknown', page_count: number, message: string} | null;
  related_calls: {call_id: string; evidence: string}[];
}

interface LadderMessage {
  time: string;
  from: number;
  to: number;
  source: string;
  destination: string;
  protocol: string;
  summary: string;
  text: string;
  is_retransmission: boolean;
}

interface Ladder {
  participants: {name: string; addresses: string[]; is_node: boolean}[];
  messages: LadderMessage[];
  omitted_message_count: number;
}

interface CallSummary {
  id: string;
  state: string;
  is_kept: boolean;
  from: string;
  to: string;
  start: string;
  end: string | null;
  final_status: number;
  nodes: string[];
  peers: string[];
  loss_percent: number | null;
  mos: number | null;
  findings: string[];
}

interface SearchResults {
  calls: CallSummary[];
  next_page_token: string | null;
  missing?: {shards: number[], message: string};
}

interface StatisticsRow {
  start: string;
  peer: string;
  node: string;
  direction: string;
  attempt_count: number;
  answered_count: number;
  answer_ratio: number | null;
  mean_duration_seconds: number | null;
  alerted_count: number;
  mean_post_dial_delay_seconds: number | null;
  statuses: Record<string, number>;
  rated_count: number;
  mean_mos: number | null;
  poor_audio_count: number;
  findings: Record<string, number>;
  is_incomplete: boolean;
}

interface Statistics {
  by: 'peer' | 'node';
  since: string;
  until: string;
  interval_seconds: number;
  incomplete: {start: string; end: string; reason: string; message: string}[];
  rows: StatisticsRow[];
}

interface SiteStatus {
  name: string;
  node_count: number;
  ready_node_count: number;
  stores_own_calls: boolean;
  has_index_majority: boolean;
  days_that_fit: number | null;
}

interface NodeStatus {
  name: string;
  site: string;
  state: string;
  roles: string[];
  capture_method: string | null;
  uses_mirror_port: boolean;
  maintenance: {start: string; end: string; user: string} | null;
  problems: string[];
  lag_seconds: number | null;
  outages: Gap[];
  metrics: Record<string, number | undefined>;
}

interface ClusterStatus {
  time: string;
  is_healthy: boolean;
  alerts: {kind: string; severity: string; node: string | null; message: string}[];
  capture: {shedding_nodes: string[]; shed_call_count: number};
  storage: {
    stored_bytes: number;
    object_store_bytes: number;
    free_bytes: number;
    segment_count: number;
    degraded_segment_count: number;
    unreadable_segment_count: number;
    retention_days: number;
    rtp_header_retention_days: number;
    payload_retention_days: number;
    days_that_fit: number | null;
  };
  sites: SiteStatus[];
  nodes: NodeStatus[];
}

interface DtmfEvent {
  time: string;
  direction: string;
  digit: string;
  duration_ms: number;
  transport: string;
}
