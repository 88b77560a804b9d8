import {ApiError, getCallPath, requestJson, requestObjectUrl} from './api.js';
import {
  createActionButton, createBadge, createCard, createErrorNotice, createHtml, createTable, scheduleReload,
} from './dom.js';
import {
  TIME_ZONE, formatCount, formatDuration, formatName, formatTime, getFindingTone, getSecondsBetween,
} from './format.js';
import {createHopTable} from './hop_table.js';
import {createLadder} from './ladder.js';
import {createMediaDiagram} from './media_diagram.js';
import {createCallTable, createGapTable} from './tables.js';
import {createTimeline} from './timeline.js';

/** The buttons that read a call's packets, and the area that shows their player or error. */
class CallActions {
  /**
   * @param {Manifest} manifest
   * @param {boolean} mayReadMedia
   */
  constructor(manifest, mayReadMedia) {
    this.id = manifest.id;
    this.canPlay = mayReadMedia && manifest.media_path.some((hop) => hop.is_playable);
    this.output = createHtml('div', {class: 'action-output'});
  }

  /** @param {boolean} isDeduplicated */
  createDownloadButton(isDeduplicated) {
    const download = async () => {
      const href = await requestObjectUrl(`${getCallPath(this.id)}/pcapng?deduplicate=${isDeduplicated}`);
      createHtml('a', {href, download: `${this.id}${isDeduplicated ? '-deduplicated' : ''}.pcapng`}).click();
    };
    if (!isDeduplicated) return createActionButton('Download pcapng', this.output, download, 'primary');
    const button = createActionButton('Download deduplicated', this.output, download);
    button.title = 'One observation per network hop, as Wireshark’s RTP analysis needs';
    return button;
  }

  /** @param {number} [hopNumber] Both parties if absent. */
  createPlayButton(hopNumber) {
    const play = async () => {
      const url = await requestObjectUrl(`${getCallPath(this.id)}/wav?hop=${hopNumber ?? ''}`);
      this.output.replaceChildren(createHtml('div', {class: 'card player'},
        createHtml('span', {}, hopNumber ? `Hop ${hopNumber}` : 'As spoken: caller left, callee right'),
        createHtml('audio', {src: url, controls: true, autoplay: true}),
        createHtml('a', {href: url, download: `${this.id}.wav`}, 'Save WAV')));
    };
    return this.canPlay && createActionButton(hopNumber ? 'Play' : 'Play audio', this.output, play);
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
    ['Final status', String(manifest.legs[0]?.final_status || '')],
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

/**
 * @param {Manifest} manifest
 * @param {string} scope
 */
function renderSealedCall(manifest, scope) {
  const actions = new CallActions(manifest, scope !== 'signaling');
  const ladderPlaceholder = createHtml('p', {class: 'empty'}, 'Loading…');
  requestJson(`${getCallPath(manifest.id)}/messages`)
    .then((ladder) => createLadder(ladder, manifest.start), createErrorNotice)
    .then((element) => ladderPlaceholder.replaceWith(element));
  return createHtml('div', {class: 'page'},
    createHeading(manifest,
      [actions.createPlayButton(), actions.createDownloadButton(true), actions.createDownloadButton(false)]),
    actions.output,
    createHtml('div', {class: 'findings'}, createFindings(manifest)),
    createCard('Media path', manifest.media_path.length ?
      [createMediaDiagram(manifest), createHopTable(manifest.media_path, (hop) => actions.createPlayButton(hop))] :
      createHtml('p', {class: 'empty'}, 'No node saw RTP of this call.')),
    createCard('Timeline', createTimeline(manifest)),
    manifest.gaps.length > 0 && createCard('Capture gaps', createGapTable(manifest.gaps)),
    createCard('Signaling', ladderPlaceholder),
    createLegCards(manifest));
}

/**
 * @param {any} body The answer for a state other than sealed.
 * @param {() => void} reload
 */
function renderOtherState(body, reload) {
  /** @type {Record<string, string | undefined>} */
  const titles = {not_found: 'Call not found', multiple_matches: 'Several calls match', unavailable: 'Unavailable'};
  const page = createHtml('div', {class: 'page'},
    body.id ? createHeading(body) : createHtml('h1', {}, titles[body.state]),
    createHtml('p', {class: 'notice warning'}, body.message),
    body.calls && createCard('Calls', createCallTable(body.calls)),
    body.outage_count > 0 &&
      createCard('Outages that could hide the call', createGapTable(body.outages.slice(0, body.outage_count))));
  if (body.state === 'not_yet_sealed' || body.state === 'unavailable') scheduleReload(page, reload);
  return page;
}

/**
 * @param {string} identifier
 * @param {() => void} reload
 */
export async function renderCallPage(identifier, reload) {
  try {
    const [manifest, identity] = await Promise.all([requestJson(getCallPath(identifier)), requestJson('identity')]);
    return renderSealedCall(manifest, identity.scope);
  } catch (error) {
    if (error instanceof ApiError && error.body.state) return renderOtherState(error.body, reload);
    throw error;
  }
}
