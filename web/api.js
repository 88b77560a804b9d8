import {getPageSignal, isCancellation} from './cancellation.js';
import {createHtml} from './dom.js';
import {getToken, removeToken} from './token.js';

export const REFRESH_INTERVAL_MS = 5000;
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
 * Resolves once the whole body has arrived. Throws ApiError unless the status is 200, and signs out if the token is
 * no longer valid.
 * @param {string} path Relative to /v1/.
 * @param {{signal?: AbortSignal, token?: string | null, method?: string}} options `signal` cancels the request.
 */
export async function requestResource(path, {signal = getPageSignal(), token = getToken(), method = 'GET'} = {}) {
  const controller = new AbortController();
  const abortRequest = () => controller.abort();
  let timer = 0;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(abortRequest, RESPONSE_TIMEOUT_SECONDS * 1000);
  };
  let response;
  let body;
  signal.throwIfAborted();
  signal.addEventListener('abort', abortRequest);
  try {
    restartTimer();
    response = await fetch(`v1/${path}`,
      {method, headers: {Authorization: `Bearer ${token}`, Prefer: 'early-seal'}, signal: controller.signal});
    body = await new Response(response.body?.pipeThrough(new TransformStream({
      transform(chunk, output) {
        restartTimer();
        output.enqueue(chunk);
      },
    })), {headers: response.headers}).blob();
  } catch {
    signal.throwIfAborted();
    const cause = controller.signal.aborted ? `did not answer within ${RESPONSE_TIMEOUT_SECONDS} s` :
      response ? 'sent an incomplete answer' : 'is unreachable';
    throw new Error(`The node at ${location.host} ${cause}.`);
  } finally {
    clearTimeout(timer);
    signal.removeEventListener('abort', abortRequest);
  }
  const {status, headers} = response;
  const isJson = headers.get('Content-Type')?.includes('json');
  const json = isJson ? JSON.parse(await body.text()) : {};
  if (status === 401 && token === getToken()) removeToken();
  signal.throwIfAborted();
  if (status !== 200) throw new ApiError(status, json);
  return {headers, body, json};
}

/** @param {string} path */
export async function requestJson(path) {
  return (await requestResource(path)).json;
}

/**
 * The URL is valid until the user leaves the current page or signs out.
 * @param {Blob} content
 */
export function createObjectUrl(content) {
  const url = URL.createObjectURL(content);
  getPageSignal().addEventListener('abort', () => URL.revokeObjectURL(url));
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
  // Browsers remove the path segments "." and "..", and the API ignores a leading space.
  return `calls/${encodeURIComponent(identifier.replace(/^\.\.?$/, ' $&'))}`;
}

/**
 * Names `action` in the error of a request that can fail after the user has left its page.
 * @param {string} action Such as "The download of ID".
 * @param {unknown} error
 */
export function describeActionError(action, error) {
  if (isCancellation(error) || !(error instanceof Error)) return error;
  return new Error(`${action} failed: ${error.message}`);
}
