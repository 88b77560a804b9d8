import {createObjectUrl, describeActionError, getCallPath, requestResource, saveFile} from './api.js';
import {getPageSignal, getSignInSignal} from './cancellation.js';
import {createActionButton, createCard, createHtml, createTable, showError} from './dom.js';
import {getDumpName} from './dump_file.js';
import {formatName, getSecondsBetween} from './format.js';
import {createQualityCard} from './quality_plot.js';

const CHANGED_CALL_MESSAGE = 'The call has changed since this page was loaded. Reload the page.';

/** The buttons that read a call's packets, and the areas that show their results or errors. */
export class CallActions {
  /**
   * @param {Manifest} manifest The page replaces it until the call's final seal.
   * @param {boolean} mayReadMedia
   */
  constructor(manifest, mayReadMedia) {
    this.manifest = manifest;
    this.mayReadMedia = mayReadMedia;
    this.playCount = 0;
    this.playerOutput = createHtml('div', {class: 'action-output player-output'});
    this.dtmfOutput = createHtml('div', {class: 'action-output dtmf-output'});
    this.downloadError = createHtml('div');
  }

  get isProvisional() {
    return this.manifest.state !== 'sealed';
  }

  /** False until the seal, and while that is early. */
  get isFinal() {
    return !this.isProvisional && this.manifest.final_sealed_at !== null;
  }

  /**
   * Throws unless the answer is of the revision that the page shows. A provisional call changes all the time.
   * @param {string} resource
   */
  async requestRevision(resource, signal = getPageSignal()) {
    const {id, revision, state} = this.manifest;
    const response = await requestResource(`${getCallPath(id)}/${resource}`, {signal});
    const isUnchanged = response.headers.get('Callcap-Id') === id && response.headers.get('Callcap-Revision') === revision;
    if (state === 'sealed' && !isUnchanged) throw new Error(CHANGED_CALL_MESSAGE);
    return response;
  }

  /**
   * Continues if the user opens another page. Returns the headers of the dump.
   * @param {Record<string, string>} parameters
   * @param {string} suffix Of the file name.
   */
  async downloadDump(parameters, suffix = '') {
    const query = new URLSearchParams({...parameters, provisional: String(this.isProvisional)});
    const {headers, body} = await this.requestRevision(`pcapng?${query}`, getSignInSignal()).catch((error) => {
      throw describeActionError(`The download of ${this.manifest.id}`, error);
    });
    saveFile(body, getDumpName(headers, suffix));
    return headers;
  }

  /** @param {boolean} isDeduplicated */
  createDownloadButton(isDeduplicated) {
    const download = () => this.downloadDump({deduplicate: String(isDeduplicated)}, isDeduplicated ? '-deduplicated' : '');
    const label = this.mayReadMedia ? 'Download pcapng' : 'Download signaling';
    if (!isDeduplicated) return createActionButton(label, this.downloadError, download, 'primary');
    const button = createActionButton('Download deduplicated', this.downloadError, download);
    button.title = 'One observation per network hop, as Wireshark’s RTP analysis needs';
    return button;
  }

  createRelatedDownloadButton() {
    if (this.manifest.related_calls.length === 0) return false;
    const button = createActionButton('Download with related calls', this.downloadError,
      () => this.downloadDump({with_related: 'true'}));
    button.title = 'One file with this call and the related calls, which may be of other people';
    return button;
  }

  /**
   * @param {number} [hopNumber] Both parties if absent.
   * @param {number} [time] At which to start, in Unix milliseconds.
   */
  async playAudio(hopNumber, time = 0) {
    const playNumber = ++this.playCount;
    const request = this.requestRevision(`wav?hop=${hopNumber ?? ''}`);
    await Promise.allSettled([request]);
    if (playNumber !== this.playCount) return;
    const {headers, body} = await request;
    // A late stream record renumbers the hops without changing the dump.
    const hop = hopNumber && this.manifest.media_path[hopNumber - 1];
    if (hop && headers.get('Callcap-Hop') !== `${hop.source} ${hop.destination} ${hop.ssrc}`) {
      throw new Error(CHANGED_CALL_MESSAGE);
    }
    const url = createObjectUrl(body);
    const audio = createHtml('audio', {src: url, controls: true, autoplay: true});
    audio.currentTime = Math.max(0, time - Date.parse(headers.get('Callcap-Start') ?? '') || 0) / 1000;
    this.playerOutput.replaceChildren(createHtml('div', {class: 'card player'},
      createHtml('span', {}, hopNumber ? `Hop ${hopNumber}` : 'As spoken: caller left, callee right'),
      audio,
      createHtml('a', {href: url, download: `${this.manifest.id}.wav`}, 'Save WAV')));
  }

  /** @param {number} [hopNumber] Both parties if absent. */
  createPlayButton(hopNumber) {
    return this.mayReadMedia && this.manifest.media_path.some((hop) => hop.is_playable) &&
      createActionButton(hopNumber ? 'Play' : 'Play audio', this.playerOutput, () => this.playAudio(hopNumber));
  }

  createQualityCard() {
    return createQualityCard(this.manifest, this.mayReadMedia && ((hopNumber, time) => {
      this.playerOutput.replaceChildren();
      this.playAudio(hopNumber, time).catch((error) => showError(this.playerOutput, error));
    }));
  }

  async listDtmfEvents() {
    /** @type {{events: DtmfEvent[], is_truncated: boolean, gap_count?: number, has_expired_payloads?: boolean}} */
    const {events, is_truncated: isTruncated, gap_count: gapCount, has_expired_payloads: hasExpiredPayloads} =
      (await this.requestRevision('dtmf')).json;
    const rows = events.map((event) => [`${getSecondsBetween(this.manifest.start, event.time).toFixed(2)} s`,
      formatName(event.direction), event.digit, `${event.duration_ms} ms`, event.transport === 'rtp' ? 'RTP' : 'SIP INFO']);
    this.dtmfOutput.replaceChildren(createCard(isTruncated ? 'The first DTMF digits' : 'DTMF digits', rows.length > 0 ?
      createTable(['Time', 'Direction', 'Digit', 'Duration', 'Transport'], rows) :
      createHtml('p', {class: 'empty'}, 'The call has no readable DTMF events.'),
    !!gapCount && createHtml('p', {class: 'notice'}, 'Digits may be missing, because the call has capture gaps.'),
    !!hasExpiredPayloads && createHtml('p', {class: 'notice'}, 'Digits in expired media payloads are not listed.')));
  }

  createDtmfButton() {
    return this.mayReadMedia && !this.isProvisional &&
      createActionButton('List DTMF', this.dtmfOutput, () => this.listDtmfEvents());
  }
}
