import {requestJson} from './api.js';
import {createBadge, createCard, createHtml, createTable, scheduleReload} from './dom.js';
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
function createTiles({nodes, capture, storage}) {
  const activeNodes = nodes.filter((node) => node.state !== 'decommissioned');
  const readyCount = activeNodes.filter((node) => node.state === 'ready').length;
  const sheddingCount = capture.shedding_nodes.length;
  const damagedCount = storage.degraded_segment_count + storage.unreadable_segment_count;
  return createHtml('div', {class: 'tiles'},
    createTile('Nodes', `${readyCount} of ${activeNodes.length}`, 'ready', readyCount < activeNodes.length),
    createTile('Shedding', sheddingCount ? `${sheddingCount} of ${activeNodes.length} nodes` : 'None',
      `${formatCount(capture.shed_call_count)} calls shed since start`, sheddingCount > 0),
    createTile('Redundancy', damagedCount ? `${formatCount(storage.degraded_segment_count)} degraded` : 'Full',
      `${formatCount(storage.segment_count)} segments, ${storage.unreadable_segment_count} unreadable`, damagedCount > 0),
    createTile('Stored', formatByteCount(storage.stored_bytes), `${formatByteCount(storage.free_bytes)} free`, false),
    createTile('Retention that fits', storage.days_that_fit === null ? 'Unknown' : formatDays(storage.days_that_fit),
      `${formatDays(storage.retention_days)} configured`, (storage.days_that_fit ?? Infinity) < storage.retention_days));
}

/** @param {NodeStatus[]} nodes */
function createNodeTable(nodes) {
  /** @type {Record<string, 'good' | 'warning' | 'bad' | undefined>} */
  const tones = {ready: 'good', not_ready: 'warning', down: 'bad'};
  const sortedNodes = [...nodes].sort((left, right) =>
    Math.sign(right.problems.length) - Math.sign(left.problems.length) ||
    left.name.localeCompare(right.name, 'en', {numeric: true}));
  return createTable(['Node', 'State', 'Roles', '>Active calls', '>Coverage lag', '>Stored', 'Problems'],
    sortedNodes.map(({metrics, ...node}) => [
      node.name,
      createBadge(formatName(node.state), tones[node.state] ?? 'neutral'),
      node.roles.join(', '),
      metrics.sniffer_active_calls !== undefined && formatCount(metrics.sniffer_active_calls),
      node.lag_seconds !== null && formatDuration(node.lag_seconds),
      metrics.store_stored_bytes !== undefined && formatByteCount(metrics.store_stored_bytes),
      createHtml('span', {class: 'wrapping bad'}, node.problems.join('; ')),
    ]));
}

/** @param {() => void} reload */
export async function renderHealthPage(reload) {
  /** @type {ClusterStatus} */
  const status = await requestJson('status');
  const outages = status.nodes.flatMap((node) => node.outages).sort((left, right) => right.end.localeCompare(left.end));
  const page = createHtml('div', {class: 'page'},
    createHtml('header', {},
      createHtml('h1', {}, 'Cluster health'),
      status.is_healthy ? createBadge('healthy', 'good') : createBadge('needs attention', 'bad'),
      createHtml('span', {class: 'muted actions'}, `Updated ${formatTime(status.time)}`)),
    status.problems.map((problem) => createHtml('p', {class: 'notice bad'}, problem)),
    status.warnings.map((warning) => createHtml('p', {class: 'notice'}, warning)),
    createTiles(status),
    createCard('Nodes', createNodeTable(status.nodes)),
    outages.length > 0 && createCard('Recent capture outages', createGapTable(outages.slice(0, MAX_OUTAGE_COUNT))));
  scheduleReload(page, reload);
  return page;
}
