// What the headers of a dump say about its file.

const MAX_LISTED_ADDRESS_COUNT = 8;

/**
 * @param {Headers} headers
 * @param {string} suffix Follows the call's id.
 */
export function getDumpName(headers, suffix = '') {
  const name = headers.get('Content-Disposition')?.split('"')[1] ?? '';
  return name.replace('.', `${headers.has('Callcap-Signaling-Only') ? '-signaling' : ''}${suffix}.`);
}

/**
 * Returns false unless the user may expect media that the dumps lack.
 * @param {Headers[]} headerLists Of each dump.
 */
export function describeMissingMedia(headerLists) {
  if (headerLists.some((headers) => headers.has('Callcap-Signaling-Only'))) {
    return 'The media is missing, because your token has scope “signaling”.';
  }
  const addressLists = headerLists.flatMap((headers) => headers.get('Callcap-Omitted-Media') ?? []);
  const addresses = [...new Set(addressLists.flatMap((list) => list.split(', ')))];
  return addresses.length > 0 &&
    `Media is missing${headerLists.length > 1 ? ` in ${addressLists.length} of ${headerLists.length} files` : ''}: ` +
    `it is from or to ${addresses.slice(0, MAX_LISTED_ADDRESS_COUNT).join(', ')}` +
    `${addresses.length > MAX_LISTED_ADDRESS_COUNT ? ' and others' : ''}. ` +
    'If that is the peer’s media, give a prefix that includes it.';
}
