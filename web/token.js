// The API token. Unless the user stays signed in, it lasts as long as one tab of this page is open.

import {cancelAllRequests} from './cancellation.js';

const TOKEN_KEY = 'callcap.token';
const TAB_REPLY_TIMEOUT_MS = 300;
const otherTabs = new BroadcastChannel(TOKEN_KEY);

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

function signOutTab() {
  sessionStorage.removeItem(TOKEN_KEY);
  // Another tab's removal can arrive later than its message.
  localStorage.removeItem(TOKEN_KEY);
  cancelAllRequests();
}

/** Signs all tabs out. */
export function removeToken() {
  signOutTab();
  otherTabs.postMessage({isSignedOut: true});
}

/**
 * Starts to exchange the token with other tabs. Resolves once this tab has it, or no tab has replied.
 * @param {() => void} onChange Called if another tab signs this one in or out after that.
 * @returns {Promise<void>}
 */
export function shareToken(onChange) {
  return new Promise((resolve) => {
    let reportChange = () => {
      reportChange = onChange;
      clearTimeout(timer);
      resolve();
    };
    const timer = setTimeout(reportChange, getToken() ? 0 : TAB_REPLY_TIMEOUT_MS);
    otherTabs.addEventListener('message', ({data}) => {
      if (data.isRequest && getToken()) otherTabs.postMessage({token: getToken()});
      if (!data.isSignedOut && (!data.token || getToken())) return;
      if (data.isSignedOut) signOutTab();
      else storeToken(data.token, false);
      reportChange();
    });
    if (!getToken()) otherTabs.postMessage({isRequest: true});
  });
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
