import {ApiError, REFRESH_INTERVAL_MS, getCallPath, requestJson} from './api.js';
import {CallActions} from './call_actions.js';
import {getPageSignal, isCancellation, sleepFor} from './cancellation.js';
import {CarrierCard} from './carrier_card.js';
import {createBadge, createCard, createErrorNotice, createHtml, createTable, updateNode} from './dom.js';
import {
  TIME_ZONE, formatCount, formatDuration, formatFinalStatus, formatName, formatTime, getFindingTone, getSecondsBetween,
  localizeTimes,
} from './format.js';
import {createHopTable} from './hop_table.js';
import {createLadder} from './ladder.js';
import {createMediaDiagram} from './media_diagram.js';
import {createRetentionCard} from './retention_card.js';
import {createCallTable, createGapTable} from './tables.js';
import {createTimeline} from './timeline.js';

/** @param {Manifest} manifest */
function createDoubtNote(manifest) {
  const b2buaNodes = [...new Set(manifest.legs.flatMap((leg) => leg.possible_b2bua_nodes))];
  const nodes = [...new Set(manifest.other_outages.map((outage) => outage.node))];
  const text = [
    b2buaNodes.length > 0 && `If ${b2buaNodes.join(', ')} is a B2BUA, another leg may be a separate call.`,
    nodes.length > 0 && `Other outages, on nodes that are unlikely to have had a part of the call: ${nodes.join(', ')}.`,
    Date.parse(manifest.outages_final_at ?? '') > Date.now() && 'A node that failed in the last 15 s is not yet listed.',
  ].filter(Boolean).join(' ');
  return text !== '' && createHtml('p', {class: 'muted'}, text);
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
    ['Final status', formatFinalStatus(manifest)],
    ['Ended by', formatName(manifest.end_reason ?? '')],
    ['Packets', isSealed && formatCount(manifest.packet_count)],
    ['Call-ID', createHtml('code', {}, manifest.call_ids[0])],
  ];
  const gapCount = manifest.gaps.length;
  const possibleGapCount = manifest.possible_gaps.length;
  return [
    createHtml('header', {},
      createHtml('h1', {}, createHtml('bdi', {}, manifest.from || 'unknown'), ' → ',
        createHtml('bdi', {}, manifest.to || 'unknown')),
      createBadge(formatName(manifest.state), isSealed ? 'good' : 'warning'),
      isSealed && createBadge(`${gapCount || 'no'} ${gapCount === 1 ? 'gap' : 'gaps'}`, gapCount ? 'warning' : 'good'),
      isSealed && possibleGapCount > 0 &&
        createBadge(`${possibleGapCount} possible ${possibleGapCount === 1 ? 'gap' : 'gaps'}`, 'neutral'),
      isSealed && manifest.is_end_confirmed === false && createBadge('end not confirmed', 'warning'),
      manifest.is_kept && createBadge('kept', 'neutral'),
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

/** @param {CallActions} actions */
function createSummary(actions) {
  const {manifest} = actions;
  return createHtml('div', {class: 'part'},
    createHeading(manifest,
      [actions.createPlayButton(), actions.createDtmfButton(), actions.createRelatedDownloadButton(),
        actions.createDownloadButton(true), actions.createDownloadButton(false)]),
    !actions.isProvisional && !actions.isFinal && createHtml('p', {class: 'muted early-seal'},
      `Complete until ${formatTime(manifest.complete_until ?? '')}. The page adds any later packets within a minute.`),
    !actions.mayReadMedia && createHtml('p', {class: 'notice scope'},
      'Your token has scope “signaling”. The packet count is that of the whole call, but your download has no media, ' +
      'and media keys are masked.'));
}

/** @param {CallActions} actions */
function createMediaCards(actions) {
  const {manifest} = actions;
  return createHtml('div', {class: 'part'},
    createHtml('div', {class: 'findings'}, createFindings(manifest)),
    actions.isProvisional && createHtml('p', {class: 'notice warning'},
      'Provisional: this is what is stored so far, and the page follows the call. ' +
      'The media path and findings come with the seal.'),
    !actions.isProvisional && createCard('Media path', manifest.media_path.length ?
      [createMediaDiagram(manifest), createHopTable(manifest.media_path, (hop) => actions.createPlayButton(hop)),
        manifest.fax && createHtml('p', {class: 'fax'}, `Fax ${manifest.fax.outcome}: ${manifest.fax.message}.`),
        actions.mayReadMedia && explainUnplayableHops(manifest.media_path)] :
      createHtml('p', {class: 'empty'}, 'No node saw RTP of this call.')),
    !actions.isProvisional && createCard('Timeline', createTimeline(manifest)),
    !actions.isProvisional && actions.createQualityCard(),
    manifest.gaps.length > 0 && createCard('Capture gaps', createGapTable(manifest.gaps)),
    manifest.possible_gaps.length > 0 && createCard('Possible gaps', createGapTable(manifest.possible_gaps)),
    createDoubtNote(manifest));
}

/** Returns a function that makes the address name a call by its id, because a later call can reuse the Call-ID. */
function makeAddressUpdater() {
  let hash = location.hash;
  return (/** @type {string} */ id, isProvisional = false) => {
    if (location.hash !== hash) return;  // The user has left, and "hashchange" is still to come.
    hash = `#/${isProvisional ? 'provisional' : 'calls'}/${id}`;
    history.replaceState(history.state, '', hash);
  };
}

/** The page of a call whose packets can be read. It follows the call until its final seal. */
class StoredCallPage {
  /**
   * @param {Manifest} manifest
   * @param {string} scope
   * @param {() => void} reloadPage
   */
  constructor(manifest, scope, reloadPage) {
    this.mayModify = scope === 'admin';
    this.reloadPage = reloadPage;
    this.actions = new CallActions(manifest, scope !== 'signaling');
    this.carrierCard = new CarrierCard((parameters) => this.actions.downloadDump(parameters));
    this.refreshError = createHtml('div');
    this.ladder = createHtml('div', {}, createHtml('p', {class: 'empty'}, 'Loading…'));
    this.ladderKey = '';
    this.updateAddress = makeAddressUpdater();
    this.parts = this.createParts();
    const [summary, mediaCards, legCards, retentionCard] = this.parts;
    this.element = createHtml('div', {class: 'page'},
      summary, this.refreshError, this.actions.downloadError, this.actions.playerOutput, this.actions.dtmfOutput,
      mediaCards, createCard('Signaling', this.ladder), legCards, this.carrierCard.element, retentionCard);
  }

  /** Returns the elements that depend on the manifest. */
  createParts() {
    const {manifest, isFinal} = this.actions;
    return [createSummary(this.actions), createMediaCards(this.actions),
      createHtml('div', {class: 'part'}, createLegCards(manifest)),
      createHtml('div', {class: 'part'}, this.mayModify && isFinal && createRetentionCard(manifest, this.reloadPage))];
  }

  /** @param {Manifest} manifest */
  showManifest(manifest) {
    if (manifest.state === 'sealed' && !manifest.final_sealed_at && manifest.revision === this.actions.manifest.revision) return;
    this.actions.manifest = manifest;
    this.updateAddress(manifest.id, this.actions.isProvisional);
    // updateNode keeps the listeners of old buttons, and the seal adds other buttons.
    this.createParts().forEach((part, index) => this.actions.isProvisional ?
      updateNode(this.parts[index], part) : this.parts[index].replaceChildren(...part.childNodes));
  }

  /** Keeps the selected message and the scroll position. */
  async loadLadder() {
    const {isProvisional, manifest: {start}} = this.actions;
    /** @type {Ladder} */
    const ladder = (await this.actions.requestRevision(`messages?provisional=${isProvisional}`)).json;
    const key = JSON.stringify([ladder, start, ladder.messages.length === 0 && isProvisional]);
    if (key === this.ladderKey) return;
    const selectedTime = this.ladder.querySelector('[aria-pressed=true]')?.getAttribute('data-time');
    const scrollTop = this.ladder.querySelector('.scrollable')?.scrollTop ?? 0;
    this.ladderKey = key;
    this.ladder.replaceChildren(ladder.messages.length > 0 ?
      createLadder(ladder, start, Math.max(0, ladder.messages.findIndex(({time}) => time === selectedTime))) :
      createHtml('p', {class: 'empty'}, isProvisional ? 'No signaling is stored yet.' : 'No signaling was captured.'));
    this.ladder.querySelector('.scrollable')?.scrollTo({top: scrollTop});
    this.carrierCard.suggestPeers(ladder);
  }

  /** Loads the ladder, and repeats that with a new manifest until both are of the final seal. */
  async followCall() {
    const signal = getPageSignal();
    for (let isFirst = true; ; isFirst = false) {
      try {
        if (!isFirst) {
          await sleepFor(REFRESH_INTERVAL_MS, signal);
          if (document.hidden) continue;
          this.showManifest(await requestJson(`${getCallPath(this.actions.manifest.id)}?provisional=true`));
        }
        await this.loadLadder();
        this.refreshError.replaceChildren();
        if (this.actions.isFinal) return;
      } catch (error) {
        if (isCancellation(error)) return;
        if (!isFirst && error instanceof ApiError && error.status < 500) return this.reloadPage();
        const notice = createErrorNotice(error);
        notice.append(' Retrying…');
        (this.ladderKey ? this.refreshError : this.ladder).replaceChildren(notice);
      }
    }
  }
}

/** @param {any} body The answer for a state other than sealed. */
function renderOtherState(body) {
  /** @type {Record<string, string | undefined>} */
  const titles = {not_found: 'Call not found', multiple_matches: 'Several calls match', unavailable: 'Unavailable'};
  const mayChange = body.state === 'not_yet_sealed' || body.state === 'unavailable';
  return createHtml('div', {class: mayChange ? 'page refreshing' : 'page'},
    body.id ? createHeading(body) : createHtml('h1', {}, body.is_deleted ? 'This call was deleted' : titles[body.state]),
    createHtml('p', {class: 'notice warning'}, localizeTimes(body.message)),
    body.state === 'not_yet_sealed' &&
      createHtml('a', {href: `#/provisional/${encodeURIComponent(body.id)}`}, 'Show what is stored so far'),
    body.calls && createCard('Calls', createCallTable(body.calls, true)),
    body.outage_count > 0 &&
      createCard('Outages that could hide the call',
        createGapTable(body.outages.filter((/** @type {Gap} */ outage) => outage.reason !== 'not_yet_indexed'))));
}

/**
 * @param {string} identifier
 * @param {boolean} isProvisional
 * @param {() => void} reloadPage
 */
export async function renderCallPage(identifier, isProvisional, reloadPage) {
  const updateAddress = makeAddressUpdater();
  try {
    const [manifest, identity] =
      await Promise.all([requestJson(`${getCallPath(identifier)}?provisional=${isProvisional}`), requestJson('identity')]);
    updateAddress(manifest.id, manifest.state !== 'sealed');
    const page = new StoredCallPage(manifest, identity.scope, reloadPage);
    page.followCall();
    return page.element;
  } catch (error) {
    if (!(error instanceof ApiError && error.body.state)) throw error;
    if (error.body.id) updateAddress(error.body.id);
    return renderOtherState(error.body);
  }
}
