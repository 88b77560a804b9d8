import {ApiError, describeActionError, getCallPath, requestResource, saveFile} from './api.js';
import {getSignInSignal, sleepFor} from './cancellation.js';
import {createActionButton, createCard, createHtml, showError, showNotice} from './dom.js';
import {describeMissingMedia, getDumpName} from './dump_file.js';
import {createTarArchive} from './tar_archive.js';

// Browsers open at most six connections to one server, and the rest of the page needs some.
const CONCURRENT_REQUEST_COUNT = 4;
const RETRY_DELAYS_MS = [500, 2000];
// After this many calls in a row for which the node did not answer, the remaining ones are not requested.
const MAX_UNANSWERED_COUNT = 8;

/**
 * Repeats the request after a failure that may be transient.
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function requestWithRetries(path, signal) {
  for (const delayMs of RETRY_DELAYS_MS) {
    try {
      return await requestResource(path, {signal});
    } catch (error) {
      if (error instanceof ApiError && error.status < 500) throw error;
    }
    await sleepFor(delayMs, signal);
  }
  return requestResource(path, {signal});
}

/**
 * Returns the answers by call id. A call that fails is reported in `output` and omitted.
 * @param {string[]} ids
 * @param {URLSearchParams} parameters
 * @param {HTMLElement} output
 */
async function requestDumps(ids, parameters, output) {
  const progress = output.appendChild(createHtml('p', {role: 'status'}));
  const signal = getSignInSignal();
  const pendingIds = ids.values();
  /** @type {Map<string, {headers: Headers, body: Blob}>} */
  const dumps = new Map();
  let unansweredCount = 0;
  const requestPendingDumps = async () => {
    for (const id of pendingIds) {
      if (unansweredCount >= MAX_UNANSWERED_COUNT) return;
      try {
        dumps.set(id, await requestWithRetries(`${getCallPath(id)}/pcapng?${parameters}`, signal));
        unansweredCount = 0;
      } catch (error) {
        signal.throwIfAborted();
        unansweredCount = error instanceof ApiError ? 0 : unansweredCount + 1;
        showError(output, describeActionError(`The download of ${id}`, error));
      }
      progress.textContent = `Fetched ${dumps.size} of ${ids.length} calls`;
    }
  };
  await Promise.all(Array.from({length: CONCURRENT_REQUEST_COUNT}, requestPendingDumps));
  return dumps;
}

/**
 * Saves one archive with the dumps of the calls `ids`, and the list of those that could not be fetched.
 * @param {string[]} ids
 * @param {() => URLSearchParams} getParameters Returns the present privacy choices, also for a retry.
 * @param {HTMLElement} output Shows the progress and what the archive lacks.
 * @param {string} stem Of the archive's name.
 */
async function downloadCalls(ids, getParameters, output, stem = 'calls') {
  const dumps = await requestDumps(ids, getParameters(), output);
  const files = [...dumps.values()].map(({headers, body}) => new File([body], getDumpName(headers)));
  const headerLists = [...dumps.values()].map(({headers}) => headers);
  showNotice(output, describeMissingMedia(headerLists));
  const gappedCount = headerLists.filter((headers) => Number(headers.get('Callcap-Gap-Count')) > 0).length;
  showNotice(output, gappedCount > 0 && `Files with capture gaps, which their comments list: ${gappedCount}.`);
  const missingIds = ids.filter((id) => !dumps.has(id));
  if (missingIds.length === 0) {
    saveFile(createTarArchive(files), `${stem}.tar`);
    return;
  }
  if (files.length > 0) {
    // It has no reasons, because they can name nodes.
    const missingList = new File(missingIds.map((id) => `${id}\n`), 'missing-calls.txt');
    saveFile(createTarArchive([...files, missingList]), `${stem}-${files.length}-of-${ids.length}.tar`);
    showNotice(output, `Calls that the archive lacks, listed in its ${missingList.name}: ${missingIds.length}.`);
  }
  output.append(createActionButton('Retry the missing calls', output,
    () => downloadCalls(missingIds, getParameters, output, 'calls-retried')));
}

/**
 * Returns a checkbox that keeps its state for the life of the tab, so that no navigation undoes a privacy choice.
 * @param {string} name
 */
function createPersistentCheckbox(name) {
  const key = `callcap.export.${name}`;
  const input = createHtml('input', {type: 'checkbox', name, checked: sessionStorage.getItem(key) === 'true'});
  input.addEventListener('change', () => sessionStorage.setItem(key, String(input.checked)));
  return input;
}

/**
 * @param {() => CallSummary[]} getCalls
 * @param {string} peer Of the search, or empty.
 */
export function createExportCard(getCalls, peer) {
  const peerInput = createPersistentCheckbox('peer_only');
  const payloadInput = createPersistentCheckbox('no_payload');
  const output = createHtml('div', {class: 'notices'});
  const getParameters = () => {
    if (peerInput.checked && !peer) throw new Error('Search for a peer, or clear “Only the packets of the peer”.');
    return new URLSearchParams({no_payload: String(payloadInput.checked), ...peerInput.checked && {peer}});
  };
  const download = () => downloadCalls(getCalls().map((call) => call.id), getParameters, output);
  return createCard('Files of the listed calls',
    createHtml('div', {class: 'export-form'},
      (peer || peerInput.checked) &&
        createHtml('label', {class: 'checkbox'}, peerInput, `Only the packets of ${peer || 'the peer'}, without node names`),
      createHtml('label', {class: 'checkbox'}, payloadInput, 'Omit audio, DTMF digits and keys'),
      createActionButton('Download as one archive', output, download)),
    output);
}
