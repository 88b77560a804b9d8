import {createHtml} from './dom.js';
import {formatDuration, formatName, getSecondsBetween} from './format.js';

/** @typedef {{start: string, end: string, className: string, title: string}} Bar */
/** @typedef {{label: string, bars: Bar[]}} Row */

const LEGEND = [
  ['setup', 'call setup'], ['answered', 'answered'], ['hold', 'on hold'], ['caller_to_callee', 'caller’s audio'],
  ['callee_to_caller', 'callee’s audio'], ['broken', 'broken hop'], ['gap', 'capture gap'],
];
const TICK_INTERVALS = [0.1, 0.2, 0.5, 1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200];
const MAX_TICK_COUNT = 12;

/**
 * @param {Leg} leg
 * @param {number} index
 * @param {string} callEnd
 * @returns {Row}
 */
function makeLegRow(leg, index, callEnd) {
  const end = leg.end ?? callEnd;
  const bars = [{start: leg.start, end: leg.answered_at ?? end, className: 'setup', title: leg.call_id}];
  if (leg.answered_at) bars.push({start: leg.answered_at, end, className: 'answered', title: leg.call_id});
  for (const hold of leg.holds) bars.push({start: hold.start, end: hold.end ?? end, className: 'hold', title: 'On hold'});
  return {label: `Leg ${index + 1}`, bars};
}

/**
 * @param {Manifest} manifest
 * @returns {Row[]}
 */
function makeNodeRows(manifest) {
  /** @type {Map<string, Bar[]>} */
  const barsByNode = new Map();
  /** @type {(node: string, bar: Bar) => void} */
  const addBar = (node, bar) => {
    barsByNode.set(node, [...barsByNode.get(node) ?? [], bar]);
  };
  for (const hop of manifest.media_path) {
    const bar = {...hop, className: `stream ${hop.direction} ${hop.is_broken ? 'broken' : ''}`,
      title: `${hop.source} → ${hop.destination}`};
    for (const observation of [hop.sent, hop.received]) {
      if (observation) addBar(observation.node, bar);
    }
  }
  for (const gap of manifest.gaps) addBar(gap.node, {...gap, className: 'gap', title: `Gap: ${formatName(gap.reason)}`});
  return [...barsByNode].map(([label, bars]) => ({label, bars}));
}

/**
 * @param {HTMLElement} element
 * @param {number} duration Of the whole track.
 * @param {number} start
 * @param {number} [end]
 */
export function positionElement(element, duration, start, end) {
  element.style.left = `${100 * start / duration}%`;
  if (end !== undefined) element.style.width = `${100 * (Math.min(end, duration) - start) / duration}%`;
  return element;
}

/** @param {number} duration In seconds. */
export function createTimeAxis(duration) {
  const interval = TICK_INTERVALS.find((seconds) => duration / seconds <= MAX_TICK_COUNT) ?? duration / MAX_TICK_COUNT;
  const ticks = Array.from({length: Math.round(duration / interval)}, (_, index) =>
    positionElement(createHtml('span', {}, formatDuration(index * interval)), duration, index * interval));
  return createHtml('div', {class: 'axis'}, ticks);
}

/** @param {Manifest} manifest */
export function createTimeline(manifest) {
  const legRows = manifest.legs.map((leg, index) => makeLegRow(leg, index, manifest.end ?? manifest.start));
  const rows = [...legRows, ...makeNodeRows(manifest)];
  const allBars = rows.flatMap((row) => row.bars);
  // A gap can extend far beyond the call, so only its start must be visible.
  const duration = 1.02 * Math.max(0.5,
    ...allBars.map((bar) => getSecondsBetween(manifest.start, bar.className === 'gap' ? bar.start : bar.end)));
  /** @param {Bar} bar */
  const drawBar = (bar) => positionElement(createHtml('span', {class: `bar ${bar.className}`, title: bar.title}), duration,
    Math.max(0, getSecondsBetween(manifest.start, bar.start)), getSecondsBetween(manifest.start, bar.end));

  const usedClasses = new Set(allBars.flatMap((bar) => bar.className.split(' ')));
  return createHtml('div', {class: 'timeline'},
    rows.flatMap((row) =>
      [createHtml('span', {}, row.label), createHtml('div', {class: 'track'}, row.bars.map(drawBar))]),
    createTimeAxis(duration),
    createHtml('div', {class: 'legends'}, LEGEND.filter(([className]) => usedClasses.has(className))
      .map(([className, label]) => createHtml('span', {class: `legend ${className}`}, label))));
}
