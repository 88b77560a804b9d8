import {ApiError, requestResource} from './api.js';
import {createActionButton, createErrorNotice, createHtml} from './dom.js';
import {FINDING_TITLES, TIME_ZONE} from './format.js';
import {createExportCard} from './search_export.js';
import {createCallTable} from './tables.js';

const TEXT_FIELDS = [
  ['from', 'Caller', '+1 202 555 0134'],
  ['to', 'Callee', '4930* for a prefix'],
  ['number', 'Either party', '020 7946 0000'],
  ['on', 'Day', 'last tuesday'],
  ['since', 'Or since', '2 hours ago'],
  ['until', 'Until', 'today 14:30'],
  ['status', 'Status', '503, 5xx'],
  ['peer', 'Peer', '198.18.0.0/24'],
  ['node', 'Node', 'relay7'],
  ['min_duration', 'At least, s', '60'],
  ['max_duration', 'At most, s', '5'],
  ['min_mos', 'MOS from', '2'],
  ['max_mos', 'MOS up to', '3.5'],
  ['min_loss', 'Loss from, %', '2'],
  ['max_loss', 'Loss up to, %', '10'],
];

/** @param {URLSearchParams} query */
function isWorstFirst(query) {
  return !/^(false|f|no|n|0)$/i.test(query.get('worst') ?? 'false');
}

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
    createHtml('label', {}, 'Order', createHtml('select', {name: 'worst'}, createHtml('option', {value: ''}, 'Newest first'),
      createHtml('option', {value: 'true', selected: isWorstFirst(query)}, 'Worst audio first'))),
    createHtml('button', {class: 'primary'}, 'Search'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const entries = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]);
    navigateTo(`#/search?${new URLSearchParams(entries.filter(([, value]) => value))}`);
  });
  return form;
}

/**
 * Replaces the time expressions in `query` by their values, so that it means the same at any time and in any zone.
 * @param {URLSearchParams} query
 * @param {Headers} headers Of the answer to `query`.
 */
function resolveTimes(query, headers) {
  for (const name of ['since', 'until']) {
    const time = headers.get(`Callcap-${name}`);
    if (query.get(name) && time) query.set(name, time.replace('.000000', ''));
  }
  if (!query.get('on')) return;
  const timeZone = query.get('time_zone') ?? TIME_ZONE;
  // This locale writes dates as ISO 8601 does.
  query.set('on', new Date(headers.get('Callcap-Since') ?? 0).toLocaleDateString('sv', {timeZone}));
  query.set('time_zone', timeZone);
}

/**
 * @param {HTMLElement} results
 * @param {URLSearchParams} query
 * @param {SearchResults} page
 */
function showResults(results, query, {calls, next_page_token: pageToken}) {
  const errorContainer = createHtml('div');
  const dayZone = query.get('time_zone') ?? TIME_ZONE;
  results.replaceChildren(createHtml('section', {class: 'card'},
    calls.length ? createCallTable(calls) :
      createHtml('p', {class: 'empty'}, pageToken ? 'No recent call matches.' : 'No calls match.'),
    createHtml('footer', {},
      createHtml('span', {class: 'muted'}, `${isWorstFirst(query) ? 'Worst' : 'Newest'} first. Times are in ${TIME_ZONE}.`,
        dayZone !== TIME_ZONE && ` The day is that of ${dayZone}.`),
      pageToken && createActionButton(isWorstFirst(query) ? 'Show more calls' : 'Show older calls', errorContainer,
        () => showNextPage(results, query, calls, pageToken))),
    errorContainer));
  if (calls.length > 0) results.append(createExportCard(calls, query.get('peer') ?? ''));
}

/**
 * Shows `earlierCalls` and one more page in `results`, and keeps them in the history entry for the Back button.
 * @param {HTMLElement} results
 * @param {URLSearchParams} query
 * @param {CallSummary[]} earlierCalls
 */
async function showNextPage(results, query, earlierCalls = [], pageToken = '') {
  const hash = location.hash;
  const parameters = new URLSearchParams({time_zone: TIME_ZONE, ...Object.fromEntries(query), page_token: pageToken});
  const response = await requestResource(`calls?${parameters}`);
  /** @type {SearchResults} */
  const page = response.json;
  page.calls = earlierCalls.concat(page.calls);
  resolveTimes(query, response.headers);
  if (location.hash === hash) history.replaceState(pageToken ? {page} : history.state, '', `#/search?${query}`);
  showResults(results, query, page);
}

/**
 * @param {URLSearchParams} query
 * @param {(hash: string) => void} navigateTo
 */
export async function renderSearchPage(query, navigateTo) {
  const results = createHtml('div', {class: 'page'});
  try {
    if (history.state?.page) showResults(results, query, history.state.page);
    else await showNextPage(results, new URLSearchParams(query));
  } catch (error) {
    if (error instanceof ApiError && error.status === 401) throw error;
    results.append(createErrorNotice(error));
  }
  return createHtml('div', {class: 'page'},
    createHtml('h1', {}, 'Search calls'), createSearchForm(query, navigateTo), results);
}
