// Draws the media path with the caller's side on the left.

import {createHtml, createSvg} from './dom.js';
import {formatCount} from './format.js';

const BOX_WIDTH = 164;
const BOX_HEIGHT = 56;
const ROW_HEIGHT = 96;
const MIN_COLUMN_WIDTH = 350;
const PREFERRED_WIDTH = 1100;
const LANE_OFFSET = 6.5;

/**
 * All hops from one party to another.
 * @typedef {object} Edge
 * @property {string} left The party nearer to the caller.
 * @property {string} right
 * @property {boolean} isLeftward
 * @property {boolean} isBroken
 * @property {number} packetCount
 * @property {number} lossPercent
 */

/** @typedef {{x: number, y: number}} Point */

/** @param {string} endpoint */
function getHost(endpoint) {
  return endpoint.slice(0, endpoint.lastIndexOf(':'));
}

/** @param {MediaHop[]} hops */
function mapHostsToNodes(hops) {
  /** @type {Map<string, string>} */
  const nodes = new Map();
  for (const hop of hops) {
    if (hop.sent) nodes.set(getHost(hop.source), hop.sent.node);
    if (hop.received && !hop.received.is_tapped) nodes.set(getHost(hop.destination), hop.received.node);
  }
  return nodes;
}

/**
 * @param {Manifest} manifest
 * @param {Map<string, string>} nodesByHost
 */
function collectEdges(manifest, nodesByHost) {
  /** @type {Map<string, Edge>} */
  const edges = new Map();
  /** @type {(source: string, destination: string, direction?: string) => Edge} */
  const getEdge = (source, destination, direction) => {
    const isLeftward = direction === 'callee_to_caller';
    const [left, right] = (isLeftward ? [destination, source] : [source, destination])
      .map(getHost).map((host) => nodesByHost.get(host) ?? host);
    const key = `${left} ${right} ${isLeftward}`;
    const edge = edges.get(key) ?? {left, right, isLeftward, isBroken: false, packetCount: 0, lossPercent: 0};
    edges.set(key, edge);
    return edge;
  };
  for (const hop of manifest.media_path) {
    const edge = getEdge(hop.source, hop.destination, hop.direction);
    const observation = hop.received ?? hop.sent;
    edge.isBroken ||= hop.is_broken;
    edge.packetCount += Math.max(hop.sent?.packet_count ?? 0, hop.received?.packet_count ?? 0);
    edge.lossPercent = Math.max(edge.lossPercent, observation?.loss_percent ?? 0);
  }
  // A party that sends nothing has no hop, but the finding says where the hop should be.
  for (const {kind, source, destination, direction} of manifest.findings) {
    const hasHop = manifest.media_path.some((hop) => hop.is_not_forwarded && hop.destination === destination);
    if (kind.endsWith('_audio') && source && destination && !hasHop) getEdge(source, destination, direction).isBroken = true;
  }
  return [...edges.values()].filter((edge) => edge.left !== edge.right);
}

/**
 * Puts each party in the first column after all parties that are nearer to the caller.
 * @param {Edge[]} edges
 */
function assignColumns(edges) {
  const remaining = new Set(edges.flatMap((edge) => [edge.left, edge.right]));
  const columns = [];
  while (remaining.size) {
    const parties = [...remaining];
    const roots = parties.filter((party) => !edges.some((edge) => edge.right === party && remaining.has(edge.left)));
    const column = roots.length ? roots : [parties[0]];
    column.forEach((party) => remaining.delete(party));
    columns.push(column);
  }
  return columns;
}

/** @param {Edge} edge */
function describeEdge({isBroken, packetCount, lossPercent}) {
  const count = packetCount ? `${formatCount(packetCount)} ${packetCount === 1 ? 'packet' : 'packets'}` : 'no packets';
  if (isBroken) return `✕ broken · ${count}`;
  return lossPercent >= 0.1 ? `${count} · ${lossPercent.toFixed(1)}% loss` : count;
}

/**
 * Draws a horizontal run, which carries the label, and a curve at the end where edges converge.
 * @param {Edge} edge
 * @param {Point} left
 * @param {Point} right
 * @param {boolean} convergesRight
 */
function drawEdge(edge, left, right, convergesRight) {
  const [outer, inner] = convergesRight ? [left, right] : [right, left];
  const bendX = outer.x + (inner.x - outer.x) * (left.y === right.y ? 1 : 0.62);
  const endX = inner.x - Math.sign(inner.x - bendX) * 12;
  const controlX = (bendX + endX) / 2;
  const tip = edge.isLeftward ? left : right;
  const className = edge.isBroken ? 'broken' : edge.isLeftward ? 'callee_to_caller' : 'caller_to_callee';
  return createSvg('g', {class: `edge ${className}`},
    createSvg('path', {d: `M${outer.x},${outer.y} H${bendX} C${controlX},${outer.y} ${controlX},${inner.y} ` +
                          `${endX},${inner.y} H${inner.x}`}),
    createSvg('path', {class: 'tip', d: `M${tip.x},${tip.y} l${edge.isLeftward ? 10 : -10},-5 v10 z`}),
    createSvg('text', {x: outer.x + (convergesRight ? 20 : -20), y: outer.y + (edge.isLeftward ? 18 : -9),
      'text-anchor': convergesRight ? 'start' : 'end'}, describeEdge(edge)));
}

/**
 * @param {string} name
 * @param {Point} center
 * @param {string} role
 * @param {string} className
 */
function drawParty(name, {x, y}, role, className) {
  const MAX_NAME_LENGTH = 18;
  return createSvg('g', {class: `party ${className}`, transform: `translate(${x},${y})`},
    createSvg('title', {}, name),
    createSvg('rect', {x: -BOX_WIDTH / 2, y: -BOX_HEIGHT / 2, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 9}),
    createSvg('text', {class: 'name', y: -3},
      name.length > MAX_NAME_LENGTH ? `…${name.slice(1 - MAX_NAME_LENGTH)}` : name),
    createSvg('text', {y: 15}, role));
}

/** @param {Manifest} manifest */
export function createMediaDiagram(manifest) {
  const nodesByHost = mapHostsToNodes(manifest.media_path);
  const nodeNames = new Set(nodesByHost.values());
  const droppingParties = new Set(manifest.media_path.filter((hop) => hop.is_not_forwarded)
    .map((hop) => getHost(hop.destination)).map((host) => nodesByHost.get(host) ?? host));
  const edges = collectEdges(manifest, nodesByHost);
  if (!edges.length) return null;
  const columns = assignColumns(edges);
  const columnWidth = Math.max(MIN_COLUMN_WIDTH, (PREFERRED_WIDTH - BOX_WIDTH) / Math.max(2, columns.length - 1));
  const height = ROW_HEIGHT * Math.max(...columns.map((column) => column.length));
  const width = columnWidth * (columns.length - 1) + BOX_WIDTH + 2;

  /** @type {Record<string, Point & {rowCount: number}>} */
  const centers = Object.create(null);
  const parties = columns.flatMap((column, columnIndex) => column.map((name, rowIndex) => {
    centers[name] = {x: columnIndex * columnWidth + BOX_WIDTH / 2 + 1,
      y: height / 2 + (rowIndex - (column.length - 1) / 2) * ROW_HEIGHT, rowCount: column.length};
    const isLast = !edges.some((edge) => edge.left === name);
    const role = columnIndex === 0 ? 'caller’s side' : isLast ? 'callee’s side' : 'relay';
    if (droppingParties.has(name)) return drawParty(name, centers[name], '✕ does not forward', 'broken');
    return drawParty(name, centers[name], role, nodeNames.has(name) ? 'node' : '');
  }));
  const arrows = edges.map((edge) => {
    const [left, right] = [centers[edge.left], centers[edge.right]];
    const offset = edge.isLeftward ? LANE_OFFSET : -LANE_OFFSET;
    const spread = 2 * LANE_OFFSET * Math.sign(right.y - left.y);
    return drawEdge(edge, {x: left.x + BOX_WIDTH / 2, y: left.y + offset + (left.rowCount === 1 ? spread : 0)},
      {x: right.x - BOX_WIDTH / 2, y: right.y + offset - (right.rowCount === 1 ? spread : 0)},
      left.rowCount >= right.rowCount);
  });
  return createHtml('div', {class: 'scrollable'},
    createSvg('svg', {class: 'media-diagram', width, height, role: 'img', 'aria-label': 'Media path'}, arrows, parties));
}
