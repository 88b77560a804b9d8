import {createErrorNotice, createHtml} from './dom.js';
import {FINDING_TITLES, TIME_ZONE, formatName} from './format.js';
import {createQueryForm, createTextFields} from './query_form.js';
import {SearchResultList, isWorstFirst} from './search_results.js';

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
  ['header', 'Header', 'X-Account=1234'],
  ['user_agent', 'User-Agent', 'Asterisk'],
  ['codec', 'Codec', 'PCMA'],
  ['min_duration', 'At least, s', '60'],
  ['max_duration', 'At most, s', '5'],
  ['min_mos', 'MOS from', '2'],
  ['max_mos', 'MOS up to', '3.5'],
  ['min_loss', 'Loss from, %', '2'],
  ['max_loss', 'Loss up to, %', '10'],
];

/**
 * @param {URLSearchParams} query
 * @param {(hash: string) => void} navigateTo
 */
function createSearchForm(query, navigateTo) {
  const findingKinds = new Set([...Object.keys(FINDING_TITLES), ...query.getAll('finding').filter(Boolean)]);
  const findingOptions = [...findingKinds].map((kind) =>
    createHtml('option', {value: kind, selected: kind === query.get('finding')}, formatName(kind)));
  // The day and times of a link from another zone keep their meaning.
  const zoneFields = (query.get('time_zone') || TIME_ZONE) === TIME_ZONE ? [] : [['time_zone', 'Time zone of the search', TIME_ZONE]];
  return createQueryForm('search', 'Search', navigateTo, createTextFields([...TEXT_FIELDS, ...zoneFields], query),
    createHtml('label', {}, 'Finding',
      createHtml('select', {name: 'finding'}, createHtml('option', {value: ''}, 'Any or none'), findingOptions)),
    createHtml('label', {}, 'Order', createHtml('select', {name: 'worst'}, createHtml('option', {value: ''}, 'Newest first'),
      createHtml('option', {value: 'true', selected: isWorstFirst(query)}, 'Worst audio first'))));
}

/**
 * @param {URLSearchParams} query
 * @param {(hash: string) => void} navigateTo
 */
export async function renderSearchPage(query, navigateTo) {
  const results = new SearchResultList(query);
  const errorNotice = await results.loadFirstPages().then(() => null, createErrorNotice);
  return createHtml('div', {class: 'page'}, createHtml('h1', {}, 'Search calls'), createSearchForm(query, navigateTo),
    errorNotice, results.pageCount > 0 && results.element);
}
