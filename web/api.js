const TOKEN_KEY = 'callcap.token';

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

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? localStorage.getItem(TOKEN_KEY);
}

/**
 * @param {string} token
 * @param {boolean} isPersistent
 */
export function storeToken(token, isPersistent) {
  (isPersistent ? localStorage : sessionStorage).setItem(TOKEN_KEY, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  localStorage.removeItem(TOKEN_KEY);
}

/**
 * Throws ApiError unless the status is 200.
 * @param {string} path Relative to /v1/.
 */
export async function requestResource(path, token = getToken()) {
  const response = await fetch(`v1/${path}`, {headers: {Authorization: `Bearer ${token}`}});
  if (response.status !== 200) throw new ApiError(response.status, await response.json().catch(() => ({})));
  return response;
}

/** @param {string} path */
export async function requestJson(path) {
  return (await requestResource(path)).json();
}

/**
 * Returns an object URL for the whole resource, valid until the user leaves the current page.
 * @param {string} path
 */
export async function requestObjectUrl(path) {
  const url = URL.createObjectURL(await (await requestResource(path)).blob());
  addEventListener('hashchange', () => URL.revokeObjectURL(url), {once: true});
  return url;
}

/** @param {string} identifier */
export function getCallPath(identifier) {
  return `calls/${encodeURIComponent(identifier)}`;
}
