import {ApiError, describeActionError, getCallPath, requestResource} from './api.js';
import {getSignInSignal} from './cancellation.js';
import {createActionButton, createCard, createHtml} from './dom.js';

/**
 * Returns the buttons that keep and delete a call.
 * @param {Manifest} manifest
 * @param {() => void} reloadPage
 */
export function createRetentionCard(manifest, reloadPage) {
  const {id, is_kept: isKept, is_held: isHeld, may_include_other_call: mayIncludeOtherCall} = manifest;
  const output = createHtml('div');
  const keptInput = createHtml('input', {type: 'checkbox', name: 'include_kept'});
  const keptLabel = createHtml('label', {class: 'checkbox', hidden: !isKept}, keptInput, 'Delete although it is kept');
  const otherCallInput = createHtml('input', {type: 'checkbox', name: 'include_other_call'});
  const otherCallLabel = createHtml('label', {class: 'checkbox', hidden: !mayIncludeOtherCall}, otherCallInput,
    'Delete although it may include another call with the same Call-ID and From tag');

  /**
   * Continues if the user opens another page.
   * @param {string} method
   * @param {string} suffix Of the call's path.
   * @param {string} action Names the request in an error.
   */
  async function modifyCall(method, suffix, action) {
    try {
      const {json} = await requestResource(getCallPath(id) + suffix, {method, signal: getSignInSignal()});
      if (json.warnings?.length) alert([json.message, ...json.warnings].join('\n\nWarning: '));
    } catch (error) {
      if (error instanceof ApiError && error.body.error === 'call_is_kept') keptLabel.hidden = false;
      if (error instanceof ApiError && error.body.error === 'call_may_include_other_call') otherCallLabel.hidden = false;
      throw describeActionError(`${action} ${id}`, error);
    }
    if (output.isConnected) reloadPage();
  }

  const deleteCall = async () => {
    if (!confirm('Delete this call? It cannot be undone.')) return;
    const query = `?include_kept=${keptInput.checked}&include_other_call=${otherCallInput.checked}`;
    await modifyCall('DELETE', query, 'The deletion of');
  };
  const releaseCall = async () => {
    if (confirm('Release this call? If it is past the retention, it will be erased.')) {
      await modifyCall('DELETE', '/keep', 'The release of');
    }
  };
  return createCard('Retention',
    createHtml('p', {}, isHeld ? 'The call is kept by a hold on one of its numbers.' :
      isKept ? 'The call is kept until it is released or deleted.' : 'The call expires with the retention period.'),
    createHtml('div', {class: 'export-form'},
      !isKept && createActionButton('Keep call', output, () => modifyCall('POST', '/keep', 'Keeping')),
      isKept && createActionButton('Release call', output, releaseCall),
      keptLabel,
      otherCallLabel,
      createActionButton('Delete call', output, deleteCall)),
    output);
}
