import {getCallPath} from './api.js';
import {createBadge, createHtml, createTable} from './dom.js';
import {formatDuration, formatName, formatTime, getFindingTone, getSecondsBetween} from './format.js';

/** @param {CallSummary[]} calls */
export function createCallTable(calls) {
  const table = createTable(['Start', 'Caller', 'Callee', '>Duration', 'Status', 'Nodes', 'Findings'],
    calls.map((call) => [
      createHtml('a', {href: `#/${getCallPath(call.id)}`}, formatTime(call.start)),
      call.from,
      call.to,
      call.end && formatDuration(getSecondsBetween(call.start, call.end)),
      String(call.final_status || ''),
      createHtml('span', {class: 'muted wrapping'}, call.nodes?.join(', ')),
      createHtml('div', {class: 'badges'},
        call.state !== 'sealed' && createBadge(formatName(call.state), 'neutral'),
        call.findings?.map((kind) => createBadge(formatName(kind), getFindingTone(kind)))),
    ]));
  table.classList.add('calls');
  return table;
}

/** @param {Gap[]} gaps */
export function createGapTable(gaps) {
  return createTable(['Node', 'Start', '>Duration', 'Reason', 'Details'], gaps.map((gap) => [
    gap.node,
    createHtml('time', {title: `${gap.start} to ${gap.end}`}, formatTime(gap.start)),
    formatDuration(getSecondsBetween(gap.start, gap.end)),
    createBadge(formatName(gap.reason), 'warning'),
    createHtml('span', {class: 'wrapping'}, gap.message),
  ]));
}
