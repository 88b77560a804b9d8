// The browser's part of OpenID Connect, and the approval of `callcap login`.

import {requestJson, requestResource} from './api.js';
import {createActionButton, createHtml} from './dom.js';
import {storeToken} from './token.js';

const SIGN_IN_KEY = 'callcap.pending_sign_in';
// `callcap login` prints as many characters of the hash.
const CODE_LENGTH = 8;

function getRedirectUri() {
  return location.origin + location.pathname;
}

/** @param {boolean} isPersistent */
export async function startSingleSignOn(isPersistent) {
  const {json} = await requestResource(`login?${new URLSearchParams({redirect_uri: getRedirectUri()})}`, {method: 'POST', token: ''});
  sessionStorage.setItem(SIGN_IN_KEY, JSON.stringify({verifier: json.verifier, hash: location.hash, isPersistent}));
  location.assign(json.authorization_url);
}

/** Signs in if the provider has just returned the user to this page, and removes its answer from the address. */
export async function finishSingleSignOn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has('code') && !answer.has('error')) return;
  const {verifier = '', hash = '', isPersistent = false} = JSON.parse(sessionStorage.getItem(SIGN_IN_KEY) ?? '{}');
  sessionStorage.removeItem(SIGN_IN_KEY);
  history.replaceState(null, '', getRedirectUri() + hash);
  if (verifier && answer.has('error')) {
    throw new Error(`The identity provider refused the sign-in: ${answer.get('error_description') ?? answer.get('error')}`);
  }
  const query = new URLSearchParams(
    {verifier, redirect_uri: getRedirectUri(), code: answer.get('code') ?? '', state: answer.get('state') ?? ''});
  storeToken((await requestResource(`login/session?${query}`, {method: 'POST', token: ''})).json.token, isPersistent);
}

/** @param {string} hash Of the command's token. */
export async function renderCommandApprovalPage(hash) {
  const {name} = await requestJson('identity');
  const output = createHtml('div');
  const approve = async () => {
    const {json} = await requestResource(`login/commands/${encodeURIComponent(hash)}`, {method: 'POST'});
    page.replaceChildren(createHtml('h1', {}, json.message));
  };
  const page = createHtml('div', {class: 'card sign-in'},
    createHtml('h1', {}, 'Sign in a command line'),
    createHtml('p', {}, `Whoever ran it will act as ${name}. Approve only if you have just run `,
      createHtml('code', {}, 'callcap login'), ' yourself, and it shows the code ',
      createHtml('strong', {}, hash.slice(0, CODE_LENGTH)), '.'),
    output,
    createActionButton('Approve', output, approve, 'primary'));
  return page;
}
