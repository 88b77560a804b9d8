import {createCard, createHtml} from './dom.js';
import {formatName, getSecondsBetween} from './format.js';
import {createTimeAxis, positionElement} from './timeline.js';

const LEGEND = [['fine', 'MOS from 4'], ['fair', 'from 3.5'], ['poor', 'below 3.5'], ['broken', 'broken'],
  ['no_packets', 'no packets'], ['gap', 'unknown'], ['reported', 'loss in the receiver’s RTCP']];
// A listener needs to hear what precedes the damage.
const LEAD_SECONDS = 0.5;

/** @param {QualityPeriod} period */
function getPeriodClass({state, mos = 0}) {
  if (state !== 'measured') return state === 'unknown' ? 'gap' : state;
  return mos >= 4 ? 'fine' : mos >= 3.5 ? 'fair' : 'poor';
}

/** @param {QualityPeriod} period */
function describePeriod({state, mos, loss_percent: loss, late_percent: late, jitter_ms: jitter}) {
  if (state !== 'measured') return formatName(state);
  return `MOS ${mos?.toFixed(1)}, loss ${loss?.toFixed(1)}%, stalled ${late?.toFixed(1)}%, ` +
    `jitter ${jitter ? jitter.toFixed(0) : 'below 20'} ms`;
}

/**
 * Returns false if the call has no audio.
 * @param {Manifest} manifest
 * @param {((hopNumber: number, time: number) => void) | false} playAudio `time` is in Unix milliseconds.
 */
export function createQualityCard(manifest, playAudio) {
  const periods = manifest.media_path.flatMap((hop) => hop.timeline ?? []);
  if (periods.length === 0) return false;
  /** @param {string} time */
  const getOffset = (time) => Math.max(0, getSecondsBetween(manifest.start, time));
  const duration = 1.02 * periods.reduce((end, period) => Math.max(end, getOffset(period.end)), 0.5);
  const readout = createHtml('p', {class: 'readout muted'},
    `A taller bar is worse. Point at one for its figures${playAudio ? ', and click to play that moment' : ''}.`);

  /** @type {(range: {start: string, end: string}, className: string, text: string, height: number) => HTMLElement} */
  const drawBar = ({start, end}, className, text, height) => {
    const title = `${getOffset(start).toFixed(1)} to ${getOffset(end).toFixed(1)} s: ${text}`;
    const bar = createHtml('span', {class: `bar ${className}`, title, mouseenter: () => readout.replaceChildren(title)});
    bar.style.height = `${100 * height}%`;
    return positionElement(bar, duration, getOffset(start), getOffset(end));
  };
  /** @type {(hop: MediaHop, hopNumber: number, bars: HTMLElement[], className: string) => HTMLElement} */
  const drawTrack = (hop, hopNumber, bars, className) => {
    const track = createHtml('div', {class: `track ${className}`, 'data-hop': hopNumber}, bars);
    if (!playAudio || !hop.is_playable) return track;
    track.classList.add('playable');
    track.addEventListener('click', ({clientX}) => {
      const {left, width} = track.getBoundingClientRect();
      playAudio(hopNumber, Date.parse(manifest.start) + 1000 * (duration * (clientX - left) / width - LEAD_SECONDS));
    });
    return track;
  };
  const rows = manifest.media_path.flatMap((hop, index) => {
    if (!hop.timeline) return [];
    const bars = hop.timeline.map((period) => drawBar(period, getPeriodClass(period), describePeriod(period),
      period.state === 'no_packets' ? 0.1 : Math.min(1, 0.2 + (4.5 - (period.mos ?? 1)) / 4)));
    const row = [createHtml('span', {class: `legend ${hop.direction}`}, `${index + 1}: ${hop.source} → ${hop.destination}`),
      drawTrack(hop, index + 1, bars, 'measurements')];
    const rtcp = hop.receiver_rtcp;
    if (!rtcp?.end) return row;
    const reports = [drawBar({...rtcp, end: rtcp.end}, 'fine', 'the receiver reports no loss', 0.15), ...rtcp.loss_intervals.map((interval) =>
      drawBar(interval, 'reported', `the receiver reports ${interval.lost_count} lost packets`,
        Math.min(1, 0.4 + interval.lost_count / (getSecondsBetween(interval.start, interval.end) * 25))))];
    return [...row, createHtml('small', {class: 'muted'}, 'RTCP of its receiver'), drawTrack(hop, index + 1, reports, 'reports')];
  });
  return createCard('Quality over time', createHtml('div', {class: 'timeline quality'}, rows, createTimeAxis(duration),
    createHtml('div', {class: 'legends'}, LEGEND.map(([className, label]) =>
      createHtml('span', {class: `legend ${className}`}, label)))), readout);
}
