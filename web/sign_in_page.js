import {requestResource} from './api.js';
import {createActionButton, createErrorNotice, createHtml, showError} from './dom.js';
import {startSingleSignOn} from './single_sign_on.js';
import {parsePastedToken, storeToken} from './token.js';

/**
 * @param {() => void} onSignedIn
 * @param {unknown} previousError Of a single sign-on, or undefined.
 */
export function renderSignInPage(onSignedIn, previousError) {
  const tokenInput = createHtml('input', {name: 'token', type: 'password', required: true, autofocus: true});
  const persistInput = createHtml('input', {type: 'checkbox'});
  const errorContainer = createHtml('div', {}, previousError !== undefined && createErrorNotice(previousError));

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

  const singleSignOn = createHtml('div');
  requestResource('login', {token: ''}).then(({json}) => json.has_single_sign_on && singleSignOn.append(
    createActionButton('Sign in with single sign-on', errorContainer, () => startSingleSignOn(persistInput.checked), 'primary'),
  ), (error) => showError(errorContainer, error));

  return createHtml('form', {class: 'card sign-in', submit: signIn},
    createHtml('h1', {}, 'Sign in'),
    singleSignOn,
    createHtml('p', {class: 'muted'}, 'An administrator creates your token with ',
      createHtml('code', {}, 'callcap token create'), '. Every call that you open is recorded in the audit log.'),
    createHtml('label', {}, 'API token', tokenInput),
    createHtml('label', {class: 'checkbox'}, persistInput, 'Stay signed in on this browser'),
    errorContainer,
    createHtml('button', {class: 'primary'}, 'Sign in'));
}
