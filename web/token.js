// The API token. Unless the user stays signed in, it lasts as long as one tab of this page is open.
//
// A tab misses the message of a sign-out while it shows another site, or is discarded or closed. Its token therefore
// counts only together with the id of its sign-in, which a sign-out removes from the storage that all tabs share.

import {cancelAllRequests} from './cancellation.js';

const TOKEN_KEY = 'callcap.token';
const SIGN_IN_ID_KEY = 'callcap.sign_in_id';
const TAB_REPLY_TIMEOUT_MS = 300;
const otherTabs = new BroadcastChannel(TOKEN_KEY);
let reportChange = () => {};

function getTabToken() {
  const signInId = localStorage.getItem(SIGN_IN_ID_KEY);
  return signInId && sessionStorage.getItem(SIGN_IN_ID_KEY) === signInId ? sessionStorage.getItem(TOKEN_KEY) : null;
}

/**
 * @param {string} token
 * @param {string} signInId
 */
function storeTabToken(token, signInId) {
  sessionStorage.setItem(TOKEN_KEY, token);
  sessionStorage.setItem(SIGN_IN_ID_KEY, signInId);
}

export function getToken() {
  return getTabToken() ?? localStorage.getItem(TOKEN_KEY);
}

/**
 * @param {string} token
 * @param {boolean} isPersistent
 */
export function storeToken(token, isPersistent) {
  const signInId = localStorage.getItem(SIGN_IN_ID_KEY) ?? crypto.randomUUID();
  localStorage.setItem(SIGN_IN_ID_KEY, signInId);
  if (isPersistent) localStorage.setItem(TOKEN_KEY, token);
  else storeTabToken(token, signInId);
}

function signOutTab() {
  sessionStorage.removeItem(TOKEN_KEY);
  // Another tab's removal can arrive later than its message.
  localStorage.removeItem(TOKEN_KEY);
  localStorage.removeItem(SIGN_IN_ID_KEY);
  cancelAllRequests();
  reportChange();
}

/** Signs all tabs out. */
export function removeToken() {
  otherTabs.postMessage({isSignedOut: true});
  signOutTab();
}

/** @param {{isRequest?: boolean, isSignedOut?: boolean, token?: string, signInId: string}} message */
function handleTabMessage({isRequest, isSignedOut, token, signInId}) {
  if (isSignedOut) {
    signOutTab();
  } else if (isRequest && getTabToken()) {
    otherTabs.postMessage({token: getTabToken(), signInId: sessionStorage.getItem(SIGN_IN_ID_KEY)});
  } else if (token && !getToken()) {
    storeTabToken(token, signInId);
    reportChange();
  }
}

/**
 * Starts to exchange the token with other tabs.
 * @param {() => void} onChange Called once this tab has the token or no tab has replied, after each sign-out, and if
 *     another tab signs this one in.
 */
export function shareToken(onChange) {
  if (!getTabToken()) sessionStorage.removeItem(TOKEN_KEY);
  const timer = setTimeout(onChange, getToken() ? 0 : TAB_REPLY_TIMEOUT_MS);
  reportChange = () => {
    clearTimeout(timer);
    onChange();
  };
  otherTabs.addEventListener('message', ({data}) => handleTabMessage(data));
  if (!getToken()) otherTabs.postMessage({isRequest: true});
}

/**
 * Removes the quotes, spaces and invisible characters that a chat or document puts around a token.
 * @param {string} text
 */
export function parsePastedToken(text) {
  const token = text.replace(/^\s*Bearer\s|[\s\p{Quotation_Mark}\p{Cf}`]/gu, '');
  if (!/^[!-~]+$/.test(token)) throw new Error('This is not an API token: a token has only ASCII characters.');
  return token;
}
