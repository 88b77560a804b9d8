import {ApiError, describeDownloadError, getCallPath, requestResource, saveFile} from './api.js';
import {getSignInSignal} from './cancellation.js';
import {createActionButton, createCard, createHtml, showError} from './dom.js';
import {createTarArchive} from './tar_archive.js';

// Browsers open at most six connections to one server, and the rest of the page needs some.
const CONCURRENT_REQUEST_COUNT = 4;

/**
 * Saves one archive with the dumps of `calls`. A call that the API refuses is reported and skipped.
 * @param {CallSummary[]} calls
 * @param {URLSearchParams} parameters
 * @param {HTMLElement} output Shows the progress and the skipped calls.
 */
async function downloadCalls(calls, parameters, output) {
  const progress = output.appendChild(createHtml('p', {role: 'status'}));
  const signal = getSignInSignal();
  const pendingIds = calls.map((call) => call.id).values();
  /** @type {File[]} */
  const files = [];
  const fetchPendingCalls = async () => {
    for (const id of pendingIds) {
      try {
        const {headers, body} = await requestResource(`${getCallPath(id)}/pcapng?${parameters}`, signal);
        const name = headers.get('Content-Disposition')?.split('"')[1] ?? '';
        const isSignalingOnly = headers.get('Callcap-Content') === 'signaling';
        files.push(new File([body], isSignalingOnly ? name.replace('.', '-signaling.') : name));
      } catch (error) {
        if (!(error instanceof ApiError) || error.status === 401) throw describeDownloadError('the archive', error);
        showError(output, describeDownloadError(id, error));
      }
      progress.textContent = `Fetched ${files.length} of ${calls.length} calls`;
    }
  };
  await Promise.all(Array.from({length: CONCURRENT_REQUEST_COUNT}, fetchPendingCalls));
  const name = files.length === calls.length ? 'calls.tar' : `calls-${files.length}-of-${calls.length}.tar`;
  if (files.length > 0) saveFile(createTarArchive(files), name);
}

/**
 * @param {CallSummary[]} calls
 * @param {string} peer Of the search, or empty.
 */
export function createExportCard(calls, peer) {
  const peerInput = createHtml('input', {type: 'checkbox', name: 'peer_only'});
  const payloadInput = createHtml('input', {type: 'checkbox', name: 'no_payload'});
  const output = createHtml('div');
  const download = () => downloadCalls(calls,
    new URLSearchParams({peer: peerInput.checked ? peer : '', no_payload: String(payloadInput.checked)}), output);
  return createCard('Files of the listed calls',
    createHtml('div', {class: 'export-form'},
      peer && createHtml('label', {class: 'checkbox'}, peerInput, `Only the packets of ${peer}, without node names`),
      createHtml('label', {class: 'checkbox'}, payloadInput, 'Omit audio, DTMF digits and keys'),
      createActionButton('Download as one archive', output, download)),
    output);
}
