import {requestJson} from './api.js';
import {createBadge, createCard, createHtml, createTable} from './dom.js';
import {formatByteCount, formatCount, formatDuration, formatName, formatTime} from './format.js';
import {createGapTable} from './tables.js';

const MAX_OUTAGE_COUNT = 50;

/**
 * @param {string} title
 * @param {string} value
 * @param {string} detail
 * @param {boolean} needsAttention
 */
function createTile(title, value, detail, needsAttention) {
  return createCard(title,
    createHtml('strong', {class: needsAttention && 'bad'}, value), createHtml('span', {class: 'muted'}, detail));
}

/** @param {number} days */
function formatDays(days) {
  return days < 2 ? formatDuration(days * 86400) : `${formatCount(Math.floor(days))} days`;
}

/** @param {ClusterStatus} status */
function createRedundancyTile({nodes, storage}) {
  const {degraded_segment_count: degradedCount, unreadable_segment_count: unreadableCount} = storage;
  // The counts omit the segments that those nodes audit, and follow their loss with a delay.
  const downCount = nodes.filter((node) => node.state === 'down' && node.roles.includes('store')).length;
  if (downCount > 0) return createTile('Redundancy', 'Unknown', `store nodes down: ${downCount}`, true);
  const isDamaged = degradedCount + unreadableCount > 0;
  return createTile('Redundancy', isDamaged ? `${formatCount(degradedCount)} degraded` : 'Full',
    `${formatCount(storage.segment_count)} segments, ${unreadableCount} unreadable`, isDamaged);
}

/** @param {ClusterStatus} status */
function createTiles(status) {
  const {nodes, capture, storage} = status;
  const activeNodes = nodes.filter((node) => node.state !== 'decommissioned');
  const readyCount = activeNodes.filter((node) => node.state === 'ready').length;
  const sheddingCount = capture.shedding_nodes.length;
  const mediaRetention = storage.payload_retention_days < storage.retention_days ?
    `, RTP headers ${formatDays(storage.rtp_header_retention_days)}, payloads ${formatDays(storage.payload_retention_days)}` : '';
  return createHtml('div', {class: 'tiles'},
    createTile('Nodes', `${readyCount} of ${activeNodes.length}`, 'ready', readyCount < activeNodes.length),
    createTile('Shedding', sheddingCount ? `${sheddingCount} of ${activeNodes.length} nodes` : 'None',
      `${formatCount(capture.shed_call_count)} calls shed since start`, sheddingCount > 0),
    createRedundancyTile(status),
    createTile('Stored', formatByteCount(storage.stored_bytes), `${formatByteCount(storage.free_bytes)} free`, false),
    createTile('Retention that fits', storage.days_that_fit === null ? 'Unknown' : formatDays(storage.days_that_fit),
      `${formatDays(storage.retention_days)} configured${mediaRetention}`,
      (storage.days_that_fit ?? Infinity) < storage.retention_days));
}

/** @param {NodeStatus[]} nodes */
function createNodeTable(nodes) {
  /** @type {Record<string, 'good' | 'warning' | 'bad' | undefined>} */
  const tones = {ready: 'good', not_ready: 'warning', down: 'bad'};
  const sortedNodes = [...nodes].sort((left, right) =>
    Math.sign(right.problems.length) - Math.sign(left.problems.length) ||
    left.name.localeCompare(right.name, 'en', {numeric: true}));
  return createTable(['Node', 'State', 'Roles', 'Capture', '>Active calls', '>Coverage lag', '>Stored', 'Problems'],
    sortedNodes.map(({metrics, ...node}) => [
      node.name,
      createBadge(formatName(node.state), tones[node.state] ?? 'neutral'),
      node.roles.join(', '),
      [node.capture_method, node.uses_mirror_port && ', mirror port'],
      metrics.sniffer_active_calls !== undefined && formatCount(metrics.sniffer_active_calls),
      node.lag_seconds !== null && formatDuration(node.lag_seconds),
      metrics.store_stored_bytes !== undefined && formatByteCount(metrics.store_stored_bytes),
      createHtml('span', {class: 'wrapping bad'}, node.problems.join('; ')),
    ]));
}

/** @param {SiteStatus} site */
function describeSite(site) {
  return [
    `${site.ready_node_count} of ${site.node_count} nodes ready`,
    site.days_that_fit !== null && `${formatDays(site.days_that_fit)} fit`,
    !site.stores_own_calls && 'too few failure domains to store its own calls',
    site.has_index_majority && 'the index does not survive its loss',
  ].filter(Boolean).join('; ');
}

/** @param {ClusterStatus} status */
function createNodeCards({nodes, sites}) {
  const siteNames = [...new Set(nodes.map((node) => node.site))].sort();
  if (siteNames.length === 1) return [createCard('Nodes', createNodeTable(nodes))];
  return siteNames.map((name) => createCard(name ? `Site ${name}` : 'Default site',
    sites.filter((site) => site.name === name).map((site) => createHtml('p', {class: 'muted'}, describeSite(site))),
    createNodeTable(nodes.filter((node) => node.site === name))));
}

export async function renderHealthPage() {
  /** @type {ClusterStatus} */
  const status = await requestJson('status');
  const outages = status.nodes.flatMap((node) => node.outages).sort((left, right) => right.end.localeCompare(left.end));
  return createHtml('div', {class: 'page refreshing'},
    createHtml('header', {},
      createHtml('h1', {}, 'Cluster health'),
      status.is_healthy ? createBadge('healthy', 'good') : createBadge('needs attention', 'bad'),
      createHtml('span', {class: 'muted actions'}, `Updated ${formatTime(status.time)}`)),
    createHtml('div', {class: 'findings'},
      status.problems.map((problem) => createHtml('p', {class: 'notice bad'}, problem)),
      status.warnings.map((warning) => createHtml('p', {class: 'notice'}, warning))),
    createTiles(status),
    createNodeCards(status),
    outages.length > 0 && createCard('Recent capture outages', createGapTable(outages.slice(0, MAX_OUTAGE_COUNT))));
}
