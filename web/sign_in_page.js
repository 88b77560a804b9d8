import {requestResource} from './api.js';
import {createHtml, showError} from './dom.js';
import {parsePastedToken, storeToken} from './token.js';

/** @param {() => void} onSignedIn */
export function renderSignInPage(onSignedIn) {
  const tokenInput = createHtml('input', {name: 'token', type: 'password', required: true, autofocus: true});
  const persistInput = createHtml('input', {type: 'checkbox'});
  const errorContainer = createHtml('div');

  /** @param {Event} event */
  async function signIn(event) {
    event.preventDefault();
    try {
      const token = parsePastedToken(tokenInput.value);
      await requestResource('identity', {token});
      storeToken(token, persistInput.checked);
      onSignedIn();
    } catch (error) {
      errorContainer.replaceChildren();
      showError(errorContainer, error);
    }
  }

  return createHtml('form', {class: 'card sign-in', submit: signIn},
    createHtml('h1', {}, 'Sign in'),
    createHtml('p', {class: 'muted'}, 'An administrator creates your token with ',
      createHtml('code', {}, 'callcap token create'), '. Every call that you open is recorded in the audit log.'),
    createHtml('label', {}, 'API token', tokenInput),
    createHtml('label', {class: 'checkbox'}, persistInput, 'Stay signed in on this browser'),
    errorContainer,
    createHtml('button', {class: 'primary'}, 'Sign in'));
}
