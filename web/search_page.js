import {ApiError, requestJson} from './api.js';
import {createActionButton, createErrorNotice, createHtml} from './dom.js';
import {FINDING_TITLES, TIME_ZONE} from './format.js';
import {createCallTable} from './tables.js';

const TEXT_FIELDS = [
  ['from', 'Caller', '+1 202 555 0134'],
  ['to', 'Callee', '4930* for a prefix'],
  ['on', 'Day', 'last tuesday'],
  ['since', 'Or since', '2 hours ago'],
  ['until', 'Until', 'today 14:30'],
  ['status', 'Status', '503'],
  ['node', 'Node', 'relay7'],
];

/**
 * @param {URLSearchParams} query
 * @param {(hash: string) => void} navigateTo
 */
function createSearchForm(query, navigateTo) {
  const findingOptions = Object.entries(FINDING_TITLES).map(([kind, title]) =>
    createHtml('option', {value: kind, selected: kind === query.get('finding')}, title));
  const form = createHtml('form', {class: 'card search-form'},
    TEXT_FIELDS.map(([name, label, placeholder]) => createHtml('label', {class: name}, label,
      createHtml('input', {name, placeholder, value: query.get(name) ?? ''}))),
    createHtml('label', {}, 'Finding',
      createHtml('select', {name: 'finding'}, createHtml('option', {value: ''}, 'Any or none'), findingOptions)),
    createHtml('button', {class: 'primary'}, 'Search'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const entries = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]);
    navigateTo(`#/search?${new URLSearchParams(entries.filter(([, value]) => value))}`);
  });
  return form;
}

/**
 * Shows `earlierCalls` and one more page in `results`.
 * @param {HTMLElement} results
 * @param {URLSearchParams} query
 * @param {CallSummary[]} earlierCalls
 */
async function showNextPage(results, query, earlierCalls = [], pageToken = '') {
  const parameters = new URLSearchParams([...query, ['time_zone', TIME_ZONE], ['page_token', pageToken]]);
  const page = await requestJson(`calls?${parameters}`);
  const calls = earlierCalls.concat(page.calls);
  const errorContainer = createHtml('div');
  results.replaceChildren(createHtml('section', {class: 'card'},
    calls.length ? createCallTable(calls) : createHtml('p', {class: 'empty'},
      'No calls match. A number must have the form that the SIP headers use, or end in * to match a prefix.'),
    createHtml('footer', {},
      createHtml('span', {class: 'muted'}, `Newest first. Times are in ${TIME_ZONE}.`),
      page.next_page_token && createActionButton('Show older calls', errorContainer,
        () => showNextPage(results, query, calls, page.next_page_token))),
    errorContainer));
}

/**
 * @param {URLSearchParams} query
 * @param {(hash: string) => void} navigateTo
 */
export async function renderSearchPage(query, navigateTo) {
  const results = createHtml('div');
  await showNextPage(results, query).catch((error) => {
    if (error instanceof ApiError && error.status === 401) throw error;
    results.append(createErrorNotice(error));
  });
  return createHtml('div', {class: 'page'},
    createHtml('h1', {}, 'Search calls'), createSearchForm(query, navigateTo), results);
}
