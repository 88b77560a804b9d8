import {describeActionError, requestResource, saveFile} from './api.js';
import {createActionButton, createCard, createHtml, showNotice} from './dom.js';

// The file is assembled in the browser's memory.
const MAX_FILE_SIZE = 200_000_000;

/**
 * Returns false if the file has only the first calls.
 * @param {{since: string, until: string}} range
 * @param {string} format
 */
async function downloadRecords({since, until}, format) {
  /** @type {Blob[]} */
  const parts = [];
  let [cursor, hasMore, size] = ['', true, 0];
  while (hasMore && size < MAX_FILE_SIZE) {
    const {headers, body} = await requestResource(`export?${new URLSearchParams({since, until, format, cursor})}`);
    // Each page of CSV starts with the column names.
    const offset = format === 'csv' && cursor ? (await body.slice(0, 4096).text()).indexOf('\n') + 1 : 0;
    parts.push(body.slice(offset));
    size += body.size;
    cursor = headers.get('Callcap-Cursor') ?? '';
    hasMore = headers.get('Callcap-Has-More') === 'true';
  }
  saveFile(new Blob(parts), `calls-${since.slice(0, 16).replace(':', '')}.${format}`);
  return !hasMore;
}

/** @param {{since: string, until: string}} range */
export function createRecordExportCard(range) {
  const output = createHtml('div');
  const buttons = ['csv', 'ndjson'].map((format) => createActionButton(`Download ${format.toUpperCase()}`, output, async () => {
    const isWhole = await downloadRecords(range, format).catch((error) => {
      throw describeActionError('The export of call records', error);
    });
    showNotice(output, !isWhole && 'The file has only the first calls. Use a shorter time, or “callcap export”.');
  }));
  return createCard('Call records', createHtml('footer', {},
    createHtml('span', {class: 'muted'}, 'One record for each call of this time, with its attempts, cause and quality.'),
    createHtml('div', {class: 'actions'}, buttons)), output);
}
