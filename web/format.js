/** @type {Record<string, string | undefined>} */
export const FINDING_TITLES = {
  no_audio: 'No audio',
  one_way_audio: 'One-way audio',
  wrong_latch: 'Relay latched to the wrong sender',
  media_to_private_address: 'Media sent to a private address',
  media_to_wrong_address: 'Media sent to a wrong address',
  media_not_forwarded: 'Media not forwarded',
  media_lost_between_nodes: 'Media lost between nodes',
  icmp_unreachable: 'ICMP unreachable',
  foreign_stream_forwarded: 'Another call’s stream forwarded',
  foreign_stream: 'Another call’s stream on this port',
  packet_loss: 'Packet loss',
  late_packets: 'Late packets',
  fax_failed: 'Fax failed',
  relay_error: 'Relay error',
};

export const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** @param {string} kind */
export function getFindingTone(kind) {
  return kind === 'no_audio' || kind === 'one_way_audio' ? 'bad' : 'warning';
}

/** @param {string} name Such as "not_yet_sealed". */
export function formatName(name) {
  return FINDING_TITLES[name] ?? name.replaceAll('_', ' ');
}

/** @param {{state: string, final_status: number}} call */
export function formatFinalStatus({state, final_status: status}) {
  return String(status || (state === 'sealed' ? 'unknown' : ''));
}

/** @param {string} time */
export function formatTime(time) {
  const date = new Date(time);
  return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 19).replace('T', ' ');
}

/**
 * Writes the UTC times in a message of the API as the page writes all others.
 * @param {string} text
 */
export function localizeTimes(text) {
  return text.replace(/(?<=^|\s)\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z/g, formatTime);
}

/**
 * @param {string} start
 * @param {string} end
 */
export function getSecondsBetween(start, end) {
  return (Date.parse(end) - Date.parse(start)) / 1000;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 60) return `${Number(seconds.toFixed(1))} s`;
  const rounded = Math.round(seconds);
  if (rounded < 3600) return `${Math.floor(rounded / 60)} min ${rounded % 60} s`.replace(' 0 s', '');
  return `${Math.floor(rounded / 3600)} h ${Math.floor(rounded / 60) % 60} min`;
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString('en-US');
}

/** @param {number} byteCount */
export function formatByteCount(byteCount) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${['', 'k', 'M', 'G', 'T', 'P'][exponent]}B`;
}
