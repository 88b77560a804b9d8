import {requestJson} from './api.js';
import {createBadge, createCard, createHtml, createTable} from './dom.js';
import {formatByteCount, formatCount, formatDuration, formatName, formatTime} from './format.js';
import {createGapTable} from './tables.js';

const MAX_OUTAGE_COUNT = 50;
const MAX_NODE_COUNT = 50;
const MAX_NOTICE_COUNT_PER_KIND = 5;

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
  const objectStoreSize =
    storage.object_store_bytes > 0 ? `, ${formatByteCount(storage.object_store_bytes)} in the object store` : '';
  return createHtml('div', {class: 'tiles'},
    createTile('Nodes', `${readyCount} of ${activeNodes.length}`, 'ready', readyCount < activeNodes.length),
    createTile('Shedding', sheddingCount ? `${sheddingCount} of ${activeNodes.length} nodes` : 'None',
      `${formatCount(capture.shed_call_count)} calls shed since start`, sheddingCount > 0),
    createRedundancyTile(status),
    createTile('Stored', formatByteCount(storage.stored_bytes), `${formatByteCount(storage.free_bytes)} free${objectStoreSize}`, false),
    createTile('Retention that fits', storage.days_that_fit === null ? 'Unknown' : formatDays(storage.days_that_fit),
      `${formatDays(storage.retention_days)} configured${mediaRetention}`,
      (storage.days_that_fit ?? Infinity) < storage.retention_days));
}

/** @param {NodeStatus} node */
function getUrgency({state, maintenance, problems}) {
  if (state === 'down' || state === 'not_ready') return 2;
  return maintenance || problems.length > 0 ? 1 : 0;
}

/**
 * @param {NodeStatus[]} nodes
 * @param {boolean} listsAll
 */
function createNodeTable(nodes, listsAll) {
  /** @type {Record<string, 'good' | 'warning' | 'bad' | undefined>} */
  const tones = {ready: 'good', not_ready: 'warning', down: 'bad'};
  const sortedNodes = [...nodes].sort((left, right) =>
    getUrgency(right) - getUrgency(left) ||
    left.name.localeCompare(right.name, 'en', {numeric: true}));
  const shownNodes = listsAll ? sortedNodes : sortedNodes.slice(0, MAX_NODE_COUNT);
  const table = createTable(['Node', 'State', 'Roles', 'Capture', '>Active calls', '>Coverage lag', '>Stored', 'Problems'],
    shownNodes.map(({metrics, ...node}) => [
      node.name,
      node.maintenance ? createBadge(`${formatName(node.state)}, in maintenance`, 'neutral') :
        createBadge(formatName(node.state), tones[node.state] ?? 'neutral'),
      node.roles.join(', '),
      [node.capture_method, node.uses_mirror_port && ', mirror port'],
      metrics.sniffer_active_calls !== undefined && formatCount(metrics.sniffer_active_calls),
      node.lag_seconds !== null && formatDuration(node.lag_seconds),
      metrics.store_stored_bytes !== undefined && formatByteCount(metrics.store_stored_bytes),
      createHtml('span', {class: 'wrapping bad'}, node.problems.join('; ')),
    ]));
  return [table, shownNodes.length < nodes.length &&
    createHtml('a', {href: '#/health/all'}, `Show ${formatCount(nodes.length - shownNodes.length)} more nodes`)];
}

/**
 * The problems of a node are in its row.
 * @param {ClusterStatus} status
 * @param {boolean} listsAll
 */
function createNotices({alerts}, listsAll) {
  const notices = alerts.filter(({severity, node}) => severity === 'warning' || !node)
    .sort((left, right) => left.severity.localeCompare(right.severity));
  return [...new Set(notices.map(({kind}) => kind))].flatMap((kind) => {
    const all = notices.filter((alert) => alert.kind === kind);
    const shown = listsAll ? all : all.slice(0, MAX_NOTICE_COUNT_PER_KIND);
    return [
      ...shown.map(({severity, node, message}) =>
        createHtml('p', {class: severity === 'warning' ? 'notice' : 'notice bad'}, node ? `${node}: ${message}` : message)),
      shown.length < all.length &&
        createHtml('a', {href: '#/health/all'}, `Show ${formatCount(all.length - shown.length)} more of this kind`)];
  });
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

/**
 * @param {ClusterStatus} status
 * @param {boolean} listsAll
 */
function createNodeCards({nodes, sites}, listsAll) {
  const siteNames = [...new Set(nodes.map((node) => node.site))].sort();
  if (siteNames.length === 1) return [createCard('Nodes', createNodeTable(nodes, listsAll))];
  return siteNames.map((name) => createCard(name ? `Site ${name}` : 'Default site',
    sites.filter((site) => site.name === name).map((site) => createHtml('p', {class: 'muted'}, describeSite(site))),
    createNodeTable(nodes.filter((node) => node.site === name), listsAll)));
}

/** @param {boolean} listsAll Otherwise a large cluster gives only its most urgent nodes. */
export async function renderHealthPage(listsAll) {
  /** @type {ClusterStatus} */
  const status = await requestJson('status?brief=true');
  const outages = status.nodes.flatMap((node) => node.outages).sort((left, right) => right.end.localeCompare(left.end));
  return createHtml('div', {class: 'page refreshing'},
    createHtml('header', {},
      createHtml('h1', {}, 'Cluster health'),
      status.is_healthy ? createBadge('healthy', 'good') : createBadge('needs attention', 'bad'),
      createHtml('span', {class: 'muted actions'}, `Updated ${formatTime(status.time)}`)),
    createHtml('div', {class: 'findings'}, createNotices(status, listsAll)),
    createTiles(status),
    createNodeCards(status, listsAll),
    outages.length > 0 && createCard('Recent capture outages', createGapTable(outages.slice(0, MAX_OUTAGE_COUNT))));
}
