import {createHtml} from './dom.js';
import {TIME_ZONE, formatTime, getSecondsBetween} from './format.js';

/** @param {LadderMessage} message */
function getMessageClass(message) {
  if (message.protocol !== 'sip') return 'control';
  if (/^[4-6]\d\d /.test(message.summary)) return 'bad';
  return /^2\d\d /.test(message.summary) ? 'good' : '';
}

/**
 * @param {LadderMessage} message
 * @param {string} callStart
 */
function createMessageRow(message, callStart) {
  const label = message.summary + (message.is_retransmission ? ' (retransmission)' : '');
  const orientation = message.to < message.from ? 'leftward' : 'rightward';
  const arrow = createHtml('span', {class: `arrow ${orientation} ${getMessageClass(message)}`},
    createHtml('span', {}, label));
  arrow.style.setProperty('--first', String(Math.min(message.from, message.to)));
  arrow.style.setProperty('--span', String(Math.abs(message.from - message.to) || 0.45));
  return createHtml('button', {type: 'button', class: 'ladder-row', title: label, 'data-time': message.time},
    createHtml('time', {}, getSecondsBetween(callStart, message.time).toFixed(3)),
    createHtml('span', {class: 'lanes'}, arrow));
}

/**
 * @param {Ladder} ladder It has a message.
 * @param {string} callStart
 * @param {number} initialIndex Of the selected message.
 */
export function createLadder({participants, messages, omitted_message_count: omittedCount}, callStart, initialIndex = 0) {
  const details = createHtml('aside', {class: 'message'});
  const rows = messages.map((message) => createMessageRow(message, callStart));

  /** @param {number} selectedIndex */
  function selectMessage(selectedIndex) {
    const {summary, source, destination, time, text} = messages[selectedIndex];
    rows.forEach((row, index) => row.setAttribute('aria-pressed', String(index === selectedIndex)));
    const localTime = `${formatTime(time)}${time.match(/\.\d+/)?.[0] ?? ''} ${TIME_ZONE}`;
    details.replaceChildren(createHtml('h3', {}, summary),
      createHtml('p', {class: 'muted'}, `${source} → ${destination} · ${localTime}`), createHtml('pre', {}, text));
  }

  rows.forEach((row, index) => {
    row.addEventListener('click', () => selectMessage(index));
    row.addEventListener('focus', () => selectMessage(index));
    row.addEventListener('keydown', (event) => {
      if (event.key !== 'ArrowUp' && event.key !== 'ArrowDown') return;
      event.preventDefault();
      rows[index + (event.key === 'ArrowUp' ? -1 : 1)]?.focus();
    });
  });
  selectMessage(initialIndex);

  const diagram = createHtml('div', {class: 'ladder'},
    createHtml('header', {}, participants.map(({name, addresses, is_node: isNode}) =>
      createHtml('span', {class: isNode ? 'node' : 'muted', title: addresses.join(', ')}, name))),
    rows,
    omittedCount > 0 && createHtml('p', {class: 'empty'}, `${omittedCount} more messages are in the dump.`));
  diagram.style.setProperty('--lane-count', String(participants.length));
  return createHtml('div', {class: 'signaling'}, createHtml('div', {class: 'scrollable'}, diagram), details);
}
