import {requestResource} from './api.js';
import {createActionButton, createHtml} from './dom.js';
import {TIME_ZONE} from './format.js';
import {createExportCard} from './search_export.js';
import {createCallTable} from './tables.js';

/** @param {URLSearchParams} query */
export function isWorstFirst(query) {
  return !/^(false|f|no|n|0)$/i.test(query.get('worst') ?? 'false');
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
  const timeZone = query.get('time_zone') || TIME_ZONE;
  // This locale writes dates as ISO 8601 does.
  query.set('on', new Date(headers.get('Callcap-Since') ?? 0).toLocaleDateString('sv', {timeZone}));
  query.set('time_zone', timeZone);
}

/**
 * The pages of one search. The history entry has only their count and time range, and the Back button requests them
 * again, so that no result outlives its call or the token.
 */
export class SearchResultList {
  /** @param {URLSearchParams} query */
  constructor(query) {
    this.query = new URLSearchParams(query);
    /** @type {CallSummary[]} */
    this.calls = [];
    this.pageCount = 0;
    this.pageToken = '';
    /** Says which part of the index a page lacks, if any does. */
    this.missingMessage = '';
    /** @type {{on?: string, since?: string, until?: string}} Takes precedence over `query`. */
    this.timeRange = history.state?.timeRange ?? {};
    this.tableCard = createHtml('section', {class: 'card'});
    this.exportCard = createExportCard(() => this.calls, query.get('peer')?.trim() ?? '');
    this.element = createHtml('div', {class: 'page'}, this.tableCard);
  }

  async loadFirstPages() {
    const pageCount = history.state?.pageCount ?? 1;
    do {
      await this.loadNextPage();
    } while (this.pageToken && this.pageCount < pageCount);
  }

  async loadNextPage() {
    const hash = location.hash;
    const parameters = {time_zone: TIME_ZONE, ...Object.fromEntries(this.query), ...this.timeRange, page_token: this.pageToken};
    /** @type {{headers: Headers, json: SearchResults}} */
    const {headers, json: page} = await requestResource(`calls?${new URLSearchParams(parameters)}`);
    this.calls.push(...page.calls);
    this.pageToken = page.next_page_token ?? '';
    this.missingMessage = page.missing?.message ?? this.missingMessage;
    if (++this.pageCount === 1 && !this.timeRange.until) resolveTimes(this.query, headers);
    if (location.hash === hash) history.replaceState(this.makeHistoryState(headers), '', `#/search?${this.query}`);
    this.showCalls();
  }

  /** @param {Headers} headers Of the last page. */
  makeHistoryState(headers) {
    if (this.pageCount === 1 || this.calls.length === 0) return history.state;
    // Newer calls would move the listed ones to later pages.
    const until = new Date(Math.max(...this.calls.map((call) => Date.parse(call.start))) + 1).toISOString();
    return {...history.state, pageCount: this.pageCount, timeRange: {on: '', since: headers.get('Callcap-Since') ?? '', until}};
  }

  showCalls() {
    const errorContainer = createHtml('div');
    const dayZone = this.query.get('time_zone') || TIME_ZONE;
    const listsWorstFirst = isWorstFirst(this.query);
    const emptyText = this.pageToken ? 'No recent call matches.' : 'No calls match.';
    const warning = createHtml('p', {class: 'notice warning', role: 'alert'}, `Warning: ${this.missingMessage}.`);
    this.tableCard.replaceChildren(
      this.missingMessage && warning,
      this.calls.length ? createCallTable(this.calls) :
        createHtml('p', {class: 'empty'}, this.missingMessage ? 'No call matches in the rest of the index.' : emptyText),
      createHtml('footer', {},
        createHtml('span', {class: 'muted'}, `${listsWorstFirst ? 'Worst' : 'Newest'} first. Times are in ${TIME_ZONE}.`,
          dayZone !== TIME_ZONE && ` The day is that of ${dayZone}.`),
        this.pageToken &&
          createActionButton(listsWorstFirst ? 'Show more calls' : 'Show older calls', errorContainer, () => this.loadNextPage())),
      errorContainer);
    if (this.calls.length > 0 && !this.exportCard.parentNode) this.element.append(this.exportCard);
  }
}
