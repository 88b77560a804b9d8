import {createHtml} from './dom.js';
import {getToken} from './token.js';

const RESPONSE_TIMEOUT_SECONDS = 12;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {any} body
   */
  constructor(status, body) {
    super(body.message ?? `the server answered with HTTP status ${status}`);
    this.status = status;
    this.body = body;
  }
}

/**
 * Throws ApiError unless the status is 200.
 * @param {string} path Relative to /v1/.
 */
export async function requestResource(path, token = getToken()) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), RESPONSE_TIMEOUT_SECONDS * 1000);
  const response = await fetch(`v1/${path}`, {headers: {Authorization: `Bearer ${token}`}, signal: controller.signal})
    .catch(() => {
      const cause = controller.signal.aborted ? `did not answer within ${RESPONSE_TIMEOUT_SECONDS} s` : 'is unreachable';
      throw new Error(`The node at ${location.host} ${cause}.`);
    });
  // A file may take longer to arrive.
  if (!response.headers.get('Content-Type')?.includes('json')) clearTimeout(timer);
  if (response.status !== 200) throw new ApiError(response.status, await response.json().catch(() => ({})));
  return response;
}

/** @param {string} path */
export async function requestJson(path) {
  return (await requestResource(path)).json();
}

/**
 * Returns the whole resource under the file name that the API gives it.
 * @param {string} path
 */
export async function requestFile(path) {
  const response = await requestResource(path);
  return new File([await response.blob()], response.headers.get('Content-Disposition')?.split('"')[1] ?? '');
}

/**
 * The URL is valid until the user leaves the current page.
 * @param {Blob} content
 */
export function createObjectUrl(content) {
  const url = URL.createObjectURL(content);
  addEventListener('hashchange', () => URL.revokeObjectURL(url), {once: true});
  return url;
}

/**
 * @param {Blob} content
 * @param {string} name
 */
export function saveFile(content, name) {
  createHtml('a', {href: createObjectUrl(content), download: name}).click();
}

/** @param {string} identifier */
export function getCallPath(identifier) {
  return `calls/${encodeURIComponent(identifier)}`;
}
