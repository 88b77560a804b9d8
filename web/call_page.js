import {
  ApiError, createObjectUrl, describeDownloadError, getCallPath, requestJson, requestResource, saveFile,
} from './api.js';
import {getPageSignal, getSignInSignal} from './cancellation.js';
import {createActionButton, createBadge, createCard, createErrorNotice, createHtml, createTable} from './dom.js';
import {
  TIME_ZONE, formatCount, formatDuration, formatName, formatTime, getFindingTone, getSecondsBetween,
} from './format.js';
import {createHopTable} from './hop_table.js';
import {createLadder} from './ladder.js';
import {createMediaDiagram} from './media_diagram.js';
import {createCallTable, createGapTable} from './tables.js';
import {createTimeline} from './timeline.js';

const CHANGED_CALL_MESSAGE = 'The call has changed since this page was loaded. Reload the page.';

/** The buttons that read a call's packets, and the area that shows their player or error. */
class CallActions {
  /**
   * @param {Manifest} manifest
   * @param {boolean} mayReadMedia
   */
  constructor(manifest, mayReadMedia) {
    this.id = manifest.id;
    this.revision = manifest.revision;
    this.hops = manifest.media_path;
    this.start = Date.parse(manifest.start);
    this.isProvisional = manifest.state !== 'sealed';
    this.mayReadMedia = mayReadMedia;
    this.canPlay = mayReadMedia && manifest.media_path.some((hop) => hop.is_playable);
    this.output = createHtml('div', {class: 'action-output'});
    this.downloadError = createHtml('div');
  }

  /**
   * Throws unless the answer is of the revision that the page shows. A provisional call changes all the time.
   * @param {string} resource
   */
  async requestRevision(resource, signal = getPageSignal()) {
    const response = await requestResource(`${getCallPath(this.id)}/${resource}`, signal);
    const isRevisionEqual = this.isProvisional || response.headers.get('Callcap-Revision') === this.revision;
    if (response.headers.get('Callcap-Id') !== this.id || !isRevisionEqual) throw new Error(CHANGED_CALL_MESSAGE);
    return response;
  }

  /**
   * Continues if the user opens another page.
   * @param {Record<string, string>} parameters
   * @param {string} suffix Of the file name.
   */
  async downloadFile(parameters, suffix) {
    const query = new URLSearchParams({...parameters, provisional: String(this.isProvisional)});
    const {body} = await this.requestRevision(`pcapng?${query}`, getSignInSignal()).catch((error) => {
      throw describeDownloadError(this.id, error);
    });
    const name = `${this.id}${this.mayReadMedia ? '' : '-signaling'}${suffix}${this.isProvisional ? '.provisional' : ''}`;
    saveFile(body, `${name}.pcapng`);
  }

  /** @param {string[]} addresses Suggested peers. */
  createExportForm(addresses) {
    const peerInput = createHtml('input', {name: 'peer', list: 'peer-addresses', placeholder: 'Address or prefix'});
    const payloadInput = createHtml('input', {type: 'checkbox', checked: true});
    const download = () => this.downloadFile({peer: peerInput.value, no_payload: String(payloadInput.checked)}, '.partial');
    return createHtml('div', {class: 'export-form'},
      createHtml('label', {}, 'Only this peer’s packets, without node names', peerInput),
      createHtml('datalist', {id: 'peer-addresses'}, addresses.map((value) => createHtml('option', {value}))),
      createHtml('label', {class: 'checkbox'}, payloadInput, 'Omit audio, DTMF digits and keys'),
      createActionButton('Download partial file', this.downloadError, download));
  }

  /** @param {boolean} isDeduplicated */
  createDownloadButton(isDeduplicated) {
    const download = () => this.downloadFile({deduplicate: String(isDeduplicated)}, isDeduplicated ? '-deduplicated' : '');
    const label = this.mayReadMedia ? 'Download pcapng' : 'Download signaling';
    if (!isDeduplicated) return createActionButton(label, this.downloadError, download, 'primary');
    const button = createActionButton('Download deduplicated', this.downloadError, download);
    button.title = 'One observation per network hop, as Wireshark’s RTP analysis needs';
    return button;
  }

  /** @param {number} [hopNumber] Both parties if absent. */
  createPlayButton(hopNumber) {
    const play = async () => {
      const {headers, body} = await this.requestRevision(`wav?hop=${hopNumber ?? ''}`);
      // A late stream record renumbers the hops without changing the dump.
      const hop = hopNumber && this.hops[hopNumber - 1];
      if (hop && headers.get('Callcap-Hop') !== `${hop.source} ${hop.destination} ${hop.ssrc}`) {
        throw new Error(CHANGED_CALL_MESSAGE);
      }
      const url = createObjectUrl(body);
      this.output.replaceChildren(createHtml('div', {class: 'card player'},
        createHtml('span', {}, hopNumber ? `Hop ${hopNumber}` : 'As spoken: caller left, callee right'),
        createHtml('audio', {src: url, controls: true, autoplay: true}),
        createHtml('a', {href: url, download: `${this.id}.wav`}, 'Save WAV')));
    };
    return this.canPlay && createActionButton(hopNumber ? 'Play' : 'Play audio', this.output, play);
  }

  createDtmfButton() {
    const list = async () => {
      /** @type {{events: DtmfEvent[], is_truncated: boolean, gap_count?: number, has_expired_payloads?: boolean}} */
      const {events, is_truncated: isTruncated, gap_count: gapCount, has_expired_payloads: hasExpiredPayloads} =
        (await this.requestRevision('dtmf')).json;
      const rows = events.map((event) => [`${((Date.parse(event.time) - this.start) / 1000).toFixed(2)} s`,
        formatName(event.direction), event.digit, `${event.duration_ms} ms`, event.transport === 'rtp' ? 'RTP' : 'SIP INFO']);
      this.output.replaceChildren(createCard(isTruncated ? 'The first DTMF digits' : 'DTMF digits', rows.length > 0 ?
        createTable(['Time', 'Direction', 'Digit', 'Duration', 'Transport'], rows) :
        createHtml('p', {class: 'empty'}, 'The call has no readable DTMF events.'),
      !!gapCount && createHtml('p', {class: 'notice'}, 'Digits may be missing, because the call has capture gaps.'),
      !!hasExpiredPayloads && createHtml('p', {class: 'notice'}, 'Digits in expired media payloads are not listed.')));
    };
    return this.mayReadMedia && !this.isProvisional && createActionButton('List DTMF', this.output, list);
  }
}

/**
 * @param {Manifest} manifest
 * @param {(Node | false)[]} buttons
 */
function createHeading(manifest, buttons = []) {
  const isSealed = manifest.state === 'sealed';
  const facts = [
    ['Start', `${formatTime(manifest.start)} ${TIME_ZONE}`],
    ['Duration', manifest.end && formatDuration(getSecondsBetween(manifest.start, manifest.end))],
    ['Final status', String(manifest.final_status || '')],
    ['Ended by', formatName(manifest.end_reason ?? '')],
    ['Packets', isSealed && formatCount(manifest.packet_count)],
    ['Call-ID', createHtml('code', {}, manifest.call_ids[0])],
  ];
  const gapCount = manifest.gaps.length;
  return [
    createHtml('header', {},
      createHtml('h1', {}, createHtml('bdi', {}, manifest.from || 'unknown'), ' → ',
        createHtml('bdi', {}, manifest.to || 'unknown')),
      createBadge(formatName(manifest.state), isSealed ? 'good' : 'warning'),
      isSealed && createBadge(`${gapCount || 'no'} ${gapCount === 1 ? 'gap' : 'gaps'}`, gapCount ? 'warning' : 'good'),
      createHtml('div', {class: 'actions'}, buttons)),
    createHtml('dl', {class: 'facts'}, facts.map(([name, value]) =>
      value && createHtml('div', {}, createHtml('dt', {}, name), createHtml('dd', {}, value)))),
  ];
}

/**
 * A symptom's message ends with that of its cause, so the two are shown as one.
 * @param {Manifest} manifest
 */
function createFindings({findings, start: callStart}) {
  /** @type {(symptom: Finding, cause: Finding) => boolean} */
  const isCausedBy = (symptom, cause) => symptom.kind !== cause.kind && symptom.message.endsWith(cause.message);
  /** @param {string} time */
  const formatOffset = (time) => formatDuration(Math.max(0, getSecondsBetween(callStart, time)));
  return findings.filter((finding) => !findings.some((other) => isCausedBy(other, finding))).map((finding) => {
    const kinds = [finding, ...findings.filter((other) => isCausedBy(finding, other))].map(({kind}) => kind);
    const tone = getFindingTone(finding.kind);
    return createHtml('details', {class: `notice finding ${tone}`, open: tone === 'bad' || finding === findings[0]},
      createHtml('summary', {},
        createHtml('strong', {}, [...new Set(kinds)].map(formatName).join(' · ')),
        createHtml('span', {class: 'muted'},
          `${finding.node}, from ${formatOffset(finding.start)} to ${formatOffset(finding.end)}`)),
      createHtml('p', {}, finding.message),
      finding.evidence && createHtml('p', {class: 'muted'}, `Evidence: ${finding.evidence}`));
  });
}

/** @param {Manifest} manifest */
function createLegCards({legs, related_calls: relatedCalls}) {
  return [
    createCard('Legs', createTable(['Leg', 'Call-ID', 'Status', 'Nodes', 'Linked by'], legs.map((leg, index) => [
      String(index + 1), createHtml('code', {}, leg.call_id), String(leg.final_status || ''), leg.nodes.join(', '),
      index === 0 ? 'originator' : leg.evidence,
    ]))),
    relatedCalls.length > 0 && createCard('Related calls', createTable(['Call-ID', 'Evidence'],
      relatedCalls.map((call) => [createHtml('a', {href: `#/${getCallPath(call.call_id)}`}, call.call_id), call.evidence]))),
  ];
}

/** @param {MediaHop[]} hops */
function explainUnplayableHops(hops) {
  const reasons = new Set(hops.filter((hop) => hop.media_type === 'audio' && !hop.is_playable)
    .map((hop) => `${hop.is_encrypted ? 'encrypted ' : ''}${hop.codec || 'audio of an unknown codec'}`)
    .concat(hops.flatMap((hop) => hop.unplayable_codecs ?? [])));
  return reasons.size > 0 && createHtml('p', {class: 'muted unplayable'},
    `The player cannot decode ${[...reasons].join(' or ')}. The download has the packets.`);
}

/**
 * @param {Manifest} manifest
 * @param {string} scope
 */
function renderStoredCall(manifest, scope) {
  const actions = new CallActions(manifest, scope !== 'signaling');
  const ladderPlaceholder = createHtml('p', {class: 'empty'}, 'Loading…');
  const exportCard = createCard('File for a carrier');
  actions.requestRevision(`messages?provisional=${actions.isProvisional}`).then(
    (/** @type {{json: Ladder}} */ {json: ladder}) => {
      ladderPlaceholder.replaceWith(createLadder(ladder, manifest.start));
      const peers = ladder.participants.filter((participant) => !participant.is_node);
      exportCard.append(actions.createExportForm(peers.flatMap((peer) => peer.addresses)));
    }, (error) => ladderPlaceholder.replaceWith(createErrorNotice(error)));
  return createHtml('div', {class: 'page'},
    createHeading(manifest,
      [actions.createPlayButton(), actions.createDtmfButton(),
        actions.createDownloadButton(true), actions.createDownloadButton(false)]),
    !actions.mayReadMedia && createHtml('p', {class: 'notice scope'},
      'Your token has scope “signaling”. The packet count is that of the whole call, but your download has no media, ' +
      'and media keys are masked.'),
    actions.downloadError,
    actions.output,
    createHtml('div', {class: 'findings'}, createFindings(manifest)),
    actions.isProvisional && createHtml('p', {class: 'notice warning'},
      'Provisional: this is what was stored when the page was loaded. The media path and findings follow with the seal.'),
    !actions.isProvisional && createCard('Media path', manifest.media_path.length ?
      [createMediaDiagram(manifest), createHopTable(manifest.media_path, (hop) => actions.createPlayButton(hop)),
        actions.mayReadMedia && explainUnplayableHops(manifest.media_path)] :
      createHtml('p', {class: 'empty'}, 'No node saw RTP of this call.')),
    !actions.isProvisional && createCard('Timeline', createTimeline(manifest)),
    manifest.gaps.length > 0 && createCard('Capture gaps', createGapTable(manifest.gaps)),
    createCard('Signaling', ladderPlaceholder),
    createLegCards(manifest),
    exportCard);
}

/** @param {any} body The answer for a state other than sealed. */
function renderOtherState(body) {
  /** @type {Record<string, string | undefined>} */
  const titles = {not_found: 'Call not found', multiple_matches: 'Several calls match', unavailable: 'Unavailable'};
  const mayChange = body.state === 'not_yet_sealed' || body.state === 'unavailable';
  return createHtml('div', {class: mayChange ? 'page refreshing' : 'page'},
    body.id ? createHeading(body) : createHtml('h1', {}, titles[body.state]),
    createHtml('p', {class: 'notice warning'}, body.message),
    body.state === 'not_yet_sealed' &&
      createHtml('a', {href: `#/provisional/${encodeURIComponent(body.id)}`}, 'Show what is stored so far'),
    body.calls && createCard('Calls', createCallTable(body.calls, true)),
    body.outage_count > 0 &&
      createCard('Outages that could hide the call', createGapTable(body.outages.slice(0, body.outage_count))));
}

/**
 * @param {string} identifier
 * @param {boolean} isProvisional
 */
export async function renderCallPage(identifier, isProvisional) {
  try {
    const [manifest, identity] =
      await Promise.all([requestJson(`${getCallPath(identifier)}?provisional=${isProvisional}`), requestJson('identity')]);
    return renderStoredCall(manifest, identity.scope);
  } catch (error) {
    if (error instanceof ApiError && error.body.state) return renderOtherState(error.body);
    throw error;
  }
}
