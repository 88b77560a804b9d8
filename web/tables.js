import {getCallPath} from './api.js';
import {createBadge, createHtml, createTable} from './dom.js';
import {
  formatDuration, formatFinalStatus, formatName, formatTime, getFindingTone, getSecondsBetween, localizeTimes,
} from './format.js';

/** @param {CallSummary[]} calls */
export function createCallTable(calls, showsIds = false) {
  const titles = ['Start', 'Caller', 'Callee', '>Duration', 'Status', '>MOS', '>Loss', 'Peers', 'Nodes', 'Findings',
    ...showsIds ? ['Id'] : []];
  const table = createTable(titles,
    calls.map((call) => [
      createHtml('a', {href: `#/${getCallPath(call.id)}`}, formatTime(call.start)),
      call.from,
      call.to,
      call.end && formatDuration(getSecondsBetween(call.start, call.end)),
      formatFinalStatus(call),
      call.mos?.toFixed(1),
      call.loss_percent?.toFixed(1).concat('%'),
      createHtml('span', {class: 'wrapping'}, call.peers.join(', ')),
      createHtml('span', {class: 'muted wrapping'}, call.nodes.join(', ')),
      createHtml('div', {class: 'badges'},
        call.state !== 'sealed' && createBadge(formatName(call.state), 'neutral'),
        call.is_kept && createBadge('kept', 'neutral'),
        call.findings.map((kind) => createBadge(formatName(kind), getFindingTone(kind)))),
      ...showsIds ? [createHtml('code', {}, call.id)] : [],
    ]));
  table.classList.add('calls');
  return table;
}

/** @param {Gap[]} gaps */
export function createGapTable(gaps) {
  return createTable(['Node', 'Start', 'End', '>Duration', 'Reason', 'Details'], gaps.map((gap) => [
    gap.node,
    ...[gap.start, gap.end].map((time) => createHtml('time', {title: time}, formatTime(time))),
    formatDuration(getSecondsBetween(gap.start, gap.end)),
    createBadge(formatName(gap.reason), 'warning'),
    createHtml('span', {class: 'wrapping'}, localizeTimes(gap.message ?? '')),
  ]));
}
