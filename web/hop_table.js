import {createBadge, createHtml, createTable} from './dom.js';
import {formatCount} from './format.js';

/**
 * @param {string} endpoint
 * @param {HopObservation | null} observation
 * @param {string | null} sdpAddress
 */
function describeEnd(endpoint, observation, sdpAddress = null) {
  const capturePoint = [observation?.node, observation?.interface].filter(Boolean).join('/');
  const note = observation?.is_tapped ? `seen by ${capturePoint}` : capturePoint || (sdpAddress && `SDP ${sdpAddress}`);
  return [createHtml('code', {}, endpoint), note && createHtml('small', {class: 'muted'}, ` ${note}`)];
}

/** @param {MediaHop} hop */
function describeFeedback({icmp_error_count: icmpErrorCount, receiver_rtcp: rtcp}) {
  const notes = icmpErrorCount ? [`${icmpErrorCount} ICMP`] : [];
  if (rtcp) notes.push(rtcp.report_block_count ? `RTCP: ${rtcp.cumulative_lost} lost` : 'RTCP: no reception');
  return notes.join(', ');
}

/**
 * @param {MediaHop[]} hops
 * @param {(hopNumber: number) => Node | false} createPlayButton
 */
export function createHopTable(hops, createPlayButton) {
  const titles = ['#', 'Audio of', 'From', 'To', 'Codec', '>Packets', '>Loss', '>Jitter', '>MOS', 'Feedback', ''];
  return createTable(titles, hops.map((hop, index) => {
    const last = /** @type {HopObservation} */ (hop.received ?? hop.sent);
    const counts = new Set([(hop.sent ?? last).packet_count, last.packet_count]);
    return [
      createHtml('span', {class: 'muted'}, String(index + 1)),
      createHtml('span', {class: `legend ${hop.direction}`}, hop.direction.split('_')[0]),
      describeEnd(hop.source, hop.sent, hop.sdp_address),
      [...describeEnd(hop.destination, hop.received), ' ', hop.is_broken && createBadge('broken', 'bad'),
        hop.is_not_forwarded && createBadge('not forwarded', 'bad')],
      [hop.codec, hop.media_type !== 'audio' && ` (${hop.media_type})`, ' ', hop.is_encrypted && createBadge('SRTP', 'neutral')],
      [...counts].map(formatCount).join(' → '),
      `${(hop.reported ?? last).loss_percent.toFixed(1)}%`,
      hop.codec !== 'T.38' && `${last.jitter_ms.toFixed(1)} ms`,
      (hop.reported ?? last).mos?.toFixed(1),
      createHtml('small', {class: 'muted wrapping'}, describeFeedback(hop)),
      hop.is_playable && createPlayButton(index + 1),
    ];
  }));
}
