import {requestJson} from './api.js';
import {createBadge, createCard, createErrorNotice, createHtml, createTable} from './dom.js';
import {TIME_ZONE, formatCount, formatDuration, formatName, formatTime, getFindingTone} from './format.js';
import {createLinePlot} from './line_plot.js';
import {createRecordExportCard} from './record_export.js';
import {createQueryForm, createTextFields} from './query_form.js';

/** @typedef {{name: string, direction: string, rows: StatisticsRow[]}} Series */

const MAX_LINE_COUNT = 8;
const MAX_TABLE_ROW_COUNT = 500;
const MAX_CAUSE_COUNT = 20;
const WHOLE_TIME_INTERVAL = '3660d';

/** @param {Record<string, number>} counts */
function sumCounts(counts, pattern = /./) {
  return Object.entries(counts).reduce((sum, [name, count]) => sum + (pattern.test(name) ? count : 0), 0);
}

/** @type {{title: string, getValue: (row: StatisticsRow) => number | null, bounds?: [number, number], filter?: object}[]} */
const PLOTS = [
  {title: 'Attempts', getValue: (row) => row.attempt_count},
  {title: 'Answered, %', getValue: (row) => row.answer_ratio && 100 * row.answer_ratio, bounds: [0, 100]},
  {title: 'Status 408, 5xx or none', getValue: (row) => sumCounts(row.statuses, /^(408|5|none)/)},
  {title: 'Post-dial delay, s', getValue: (row) => row.mean_post_dial_delay_seconds},
  {title: 'Duration, s', getValue: (row) => row.mean_duration_seconds, filter: {status: '2xx'}},
  {title: 'MOS', getValue: (row) => row.mean_mos, bounds: [1, 5]},
  {title: 'Calls with a MOS below 3.5', getValue: (row) => row.rated_count ? row.poor_audio_count : null, filter: {max_mos: '3.4'}},
  {title: 'Findings', getValue: (row) => sumCounts(row.findings)},
];

/**
 * Returns the rows by name and direction, the busiest first.
 * @param {Statistics} statistics
 */
function listSeries({by, rows}) {
  /** @type {Map<string, Series>} */
  const seriesByKey = new Map();
  for (const row of rows) {
    const key = `${row[by]} ${row.direction}`;
    if (!seriesByKey.has(key)) seriesByKey.set(key, {name: row[by], direction: row.direction, rows: []});
    seriesByKey.get(key)?.rows.push(row);
  }
  /** @param {Series} series */
  const countCalls = (series) => series.rows.reduce((sum, row) => sum + Math.max(row.attempt_count, row.rated_count), 0);
  return [...seriesByKey.values()].sort((left, right) => countCalls(right) - countCalls(left));
}

/** A table of all peers or nodes, and plots of the busiest. */
class StatisticsView {
  /**
   * @param {Series[]} series Of the whole time.
   * @param {Statistics} statistics By interval, for the first of `series`.
   * @param {URLSearchParams} query
   */
  constructor(series, statistics, query) {
    this.series = series;
    this.statistics = statistics;
    this.query = query;
    this.interval = 1000 * statistics.interval_seconds;
    this.since = Date.parse(statistics.since);
    this.until = Date.parse(statistics.until);
  }

  /** @type {(name: string, filter?: object, start?: number, end?: number) => string} */
  makeSearchLink(name, filter = {}, start = this.since, end = this.until) {
    const [since, until] = [Math.max(start, this.since), Math.min(end, this.until)].map((time) => new Date(time).toISOString());
    return `#/search?${new URLSearchParams({[this.statistics.by]: name, since, until, ...filter})}`;
  }

  createPlots() {
    const {interval, statistics: {by, incomplete, rows}} = this;
    const axis = {
      start: Date.parse(rows[0].start),
      end: Math.ceil(this.until / interval) * interval,
      interval,
      shadedRanges: /** @type {[number, number][]} */ ([]),
    };
    axis.shadedRanges = incomplete.filter(({end}) => Date.parse(end) > axis.start)
      .map(({start, end}) => [Math.max(axis.start, Date.parse(start)), Date.parse(end)]);
    return PLOTS.map(({title, getValue, bounds, filter}) => createLinePlot(title,
      this.series.slice(0, MAX_LINE_COUNT).map(({name, direction}, index) => ({
        className: `series${index}`,
        points: rows.filter((row) => row[by] === name && row.direction === direction).flatMap((row) => {
          const [time, value] = [Date.parse(row.start), getValue(row)];
          return value === null ? [] : {
            time,
            value,
            title: `${name} ${direction}, ${formatTime(row.start)}: ${Number(value.toFixed(2))}${row.is_incomplete ? ' (incomplete)' : ''}`,
            href: this.makeSearchLink(name, filter, time, time + interval),
            isIncomplete: row.is_incomplete,
          };
        }),
      })), axis, bounds));
  }

  /**
   * @param {Series} series
   * @param {number} index
   */
  makeTableRow({name, direction, rows}, index) {
    /** @param {(row: StatisticsRow) => number} getValue */
    const sumRows = (getValue) => rows.reduce((sum, row) => sum + getValue(row), 0);
    /** @type {(getMean: (row: StatisticsRow) => number | null, getCount: (row: StatisticsRow) => number, format: (mean: number) => string) => string} */
    const formatMean = (getMean, getCount, format) =>
      sumRows(getCount) ? format(sumRows((row) => (getMean(row) ?? 0) * getCount(row)) / sumRows(getCount)) : '';
    /** @type {(field: 'statuses' | 'findings', createLink: (key: string, count: string) => Node) => HTMLElement} */
    const listCounts = (field, createLink) => createHtml('div', {class: 'badges'},
      [...new Set(rows.flatMap((row) => Object.keys(row[field])))].sort()
        .map((key) => createLink(key, formatCount(sumRows((row) => row[field][key] ?? 0)))));
    const ownQuery = new URLSearchParams({...Object.fromEntries(this.query), [this.statistics.by]: name});
    return [
      createHtml('a', {href: `#/statistics?${ownQuery}`, class: index < MAX_LINE_COUNT && `legend series${index}`}, name),
      direction,
      createHtml('a', {href: this.makeSearchLink(name)}, formatCount(sumRows((row) => row.attempt_count))),
      formatMean((row) => row.answer_ratio, (row) => row.attempt_count, (ratio) => `${(100 * ratio).toFixed(1)}%`),
      formatMean((row) => row.mean_duration_seconds, (row) => row.answered_count, formatDuration),
      formatMean((row) => row.mean_post_dial_delay_seconds, (row) => row.alerted_count, (delay) => `${delay.toFixed(2)} s`),
      formatMean((row) => row.mean_mos, (row) => row.rated_count, (mos) => mos.toFixed(1)),
      listCounts('statuses', (status, count) => createHtml('a', {href: this.makeSearchLink(name, status === 'none' ? {} : {status})},
        createBadge(`${status}: ${count}`, status.startsWith('5') ? 'warning' : 'neutral'))),
      listCounts('findings', (finding, count) => createHtml('a', {href: this.makeSearchLink(name, {finding})},
        createBadge(`${formatName(finding)}: ${count}`, getFindingTone(finding)))),
    ];
  }

  createCards() {
    const {by, incomplete, interval_seconds: intervalSeconds} = this.statistics;
    const causes = incomplete.length > 0 && createCard('Incomplete times', createTable(['Start', 'End', 'Reason', 'Details'],
      incomplete.slice(0, MAX_CAUSE_COUNT).map(({start, end, reason, message}) =>
        [formatTime(start), formatTime(end), createBadge(formatName(reason), 'warning'), message])));
    if (this.statistics.rows.length === 0) return [createHtml('p', {class: 'card empty'}, 'No calls started in this time.'), causes];
    const table = createTable(
      [by === 'peer' ? 'Peer' : 'Node', 'Direction', '>Attempts', '>Answered', '>Duration', '>Post-dial delay', '>MOS', 'Statuses', 'Findings'],
      this.series.slice(0, MAX_TABLE_ROW_COUNT).map((series, index) => this.makeTableRow(series, index)));
    return [
      createHtml('section', {class: 'card totals'}, table, createHtml('footer', {class: 'muted'},
        `The plots have the busiest ${Math.min(MAX_LINE_COUNT, this.series.length)} of ${formatCount(this.series.length)} rows. ` +
        `Click a name for its own plots, or a point for its calls. A point is ${formatDuration(intervalSeconds)}, and is hollow ` +
        `if incomplete. Times are in ${TIME_ZONE}.`)),
      createHtml('div', {class: 'plots'}, this.createPlots()),
      causes,
      createRecordExportCard(this.statistics),
    ];
  }
}

/**
 * There can be thousands of peers, so only the busiest are requested by interval.
 * @param {URLSearchParams} query
 * @param {string} by
 */
async function loadView(query, by) {
  const parameters = {time_zone: TIME_ZONE, ...Object.fromEntries(query), by};
  /** @type {(overrides: Record<string, string>) => Promise<Statistics>} */
  const requestStatistics = (overrides) => requestJson(`stats?${new URLSearchParams({...parameters, ...overrides})}`);
  const totals = await requestStatistics({interval: WHOLE_TIME_INTERVAL});
  const series = listSeries(totals);
  const times = {since: totals.since, until: totals.until, on: ''};
  const names = series.slice(0, MAX_LINE_COUNT).map(({name}) => name).join();
  return new StatisticsView(series, await requestStatistics({...times, [by]: names}), query);
}

/**
 * @param {URLSearchParams} query
 * @param {(hash: string) => void} navigateTo
 */
export async function renderStatisticsPage(query, navigateTo) {
  const by = query.get('by') || 'peer';
  const form = createQueryForm('statistics', 'Show', navigateTo,
    createHtml('label', {}, 'By', createHtml('select', {name: 'by'}, ['peer', 'node'].map((value) =>
      createHtml('option', {value, selected: value === by}, value)))),
    createTextFields([['on', 'Day', 'last tuesday'], ['since', 'Or since', '24 hours ago'], ['until', 'Until', 'now'],
      ['interval', 'Interval', '15m']], query));
  const cards = await loadView(query, by).then((view) => view.createCards(), createErrorNotice);
  return createHtml('div', {class: 'page'},
    createHtml('h1', {}, query.get(by) ? `Statistics of ${query.get(by)}` : 'Statistics'), form, cards);
}
