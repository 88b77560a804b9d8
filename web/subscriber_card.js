import {getCallPath, requestJson, requestResource} from './api.js';
import {createActionButton, createBadge, createCard, createField, createHtml, createTable} from './dom.js';
import {formatTime} from './format.js';

const POLL_INTERVAL_MS = 500;
const MAX_ROW_COUNT = 100;

/** @typedef {{id: string, start: string, from: string, to: string, is_kept?: boolean}} ListedCall */
/** @typedef {{id: string, number: string, user: string, created_at: string, state: string, message: string}} Action */

/**
 * @param {string} title
 * @param {ListedCall[]} calls
 */
function createCallList(title, calls) {
  const rows = calls.slice(0, MAX_ROW_COUNT).map(({id, start, from, to, is_kept: isKept}) =>
    [createHtml('a', {href: `#/${getCallPath(id)}`}, formatTime(start)), from, to, !!isKept && createBadge('kept', 'warning')]);
  return createHtml('div', {}, calls.length > 0 && [
    createHtml('h3', {}, `${title} (${calls.length > MAX_ROW_COUNT ? `latest ${MAX_ROW_COUNT} of ` : ''}${calls.length})`),
    createTable(['Start', 'Caller', 'Callee', ''], rows),
  ]);
}

export async function createSubscriberCard() {
  const numberField = createField('Number', 'number');
  const keptInput = createHtml('input', {type: 'checkbox', name: 'include_kept'});
  const output = createHtml('div', {class: 'action-output subscriber-output'});
  const list = createHtml('div', {class: 'holds'});
  const getNumber = () => numberField.querySelector('input')?.value ?? '';

  /**
   * @param {string} title
   * @param {Action[]} actions
   * @param {(action: Action) => HTMLElement | false} createButton
   */
  const createActionList = (title, actions, createButton) => createHtml('div', {}, actions.length > 0 && [
    createHtml('h3', {}, title),
    createTable(['Number', 'Added', 'Progress', ''], actions.map((action) => [
      action.number, `${formatTime(action.created_at)} by ${action.user}`,
      createHtml('span', {class: 'wrapping'}, action.message), createButton(action)])),
  ]);

  async function loadHolds() {
    const {holds, erasures, calls, next_page_token: hasMore} = await requestJson('holds');
    list.replaceChildren(
      createActionList('Holds', holds, ({number}) => createActionButton('Release', output, async () => {
        if (confirm(`Release ${number}? Its calls that are past the retention will be erased.`)) {
          await runAction('holds', {number}, 'DELETE');
        }
      })),
      createActionList('Erasures in progress', erasures, () => false),
      createCallList('Calls that are kept by their id', calls),
      createHtml('p', {class: 'empty'}, hasMore ? '`callcap keep --list` lists all kept calls.' :
        holds.length + calls.length === 0 && 'No number or call is kept.'));
  }

  /**
   * Shows the progress until the action has handled the calls that it can handle now.
   * @param {string} path
   * @param {Record<string, string>} parameters
   * @param {string} method
   */
  async function runAction(path, parameters, method) {
    /** @type {Action} */
    let action = (await requestResource(`${path}?${new URLSearchParams(parameters)}`, {method})).json;
    // A finished action has no number.
    const {number} = action;
    while (true) {
      output.replaceChildren(createHtml('p', {class: 'notice warning', role: 'status'}, `${number}: ${action.message}`));
      if (action.state !== 'running') return loadHolds();
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
      action = await requestJson(`subscriber-actions/${action.id}`);
    }
  }

  async function planErasure() {
    const parameters = {number: getNumber(), include_kept: String(keptInput.checked)};
    const plan = await requestJson(`erasures?${new URLSearchParams(parameters)}`);
    if (parameters.number !== getNumber() || parameters.include_kept !== String(keptInput.checked)) return;
    /** @type {ListedCall[]} */
    const calls = plan.calls;
    const keptCount = calls.filter((call) => call.is_kept).length;
    const erase = async () => {
      const warning = keptCount > 0 ? ` ${keptCount} of them are kept or under a hold.` : '';
      if (confirm(`Erase the ${calls.length} listed calls of ${plan.number}?${warning} It cannot be undone.`)) {
        await runAction('erasures', {...parameters, number: plan.number, plan: plan.plan}, 'POST');
      }
    };
    output.replaceChildren(createHtml('div', {class: 'erasure-preview'},
      createCallList('Calls to erase', calls),
      createCallList('Kept calls, which are spared', plan.spared_calls),
      createCallList('Calls that may be of another subscriber, and are spared', plan.uncertain_calls),
      plan.is_truncated && createHtml('p', {class: 'notice'}, 'The number also has older calls. List it again after this erasure.'),
      createActionButton(`Erase ${calls.length} calls of ${plan.number}`, output, erase)));
  }

  // A preview is valid only for the choices that it was made with.
  for (const element of [numberField, keptInput]) {
    element.addEventListener('input', () => output.querySelector('.erasure-preview')?.remove());
  }
  await loadHolds();
  return createCard('Holds and erasure by number',
    createHtml('div', {class: 'controls'},
      numberField,
      createActionButton('Keep its calls', output, () => runAction('holds', {number: getNumber()}, 'POST')),
      createActionButton('List calls to erase', output, planErasure),
      createHtml('label', {class: 'checkbox'}, keptInput, 'Include kept calls')),
    output, list);
}
