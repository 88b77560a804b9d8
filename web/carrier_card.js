import {createActionButton, createCard, createHtml, showNotice} from './dom.js';
import {describeMissingMedia} from './dump_file.js';

/** The form that downloads a part of a call. */
export class CarrierCard {
  /** @param {(parameters: Record<string, string>) => Promise<Headers>} downloadDump */
  constructor(downloadDump) {
    const peerInput = createHtml('input', {name: 'peer', list: 'peer-addresses', placeholder: 'Address or prefix'});
    const payloadInput = createHtml('input', {type: 'checkbox', name: 'no_payload', checked: true});
    const output = createHtml('div', {class: 'notices'});
    const downloadPeerFile = async () => {
      const peer = peerInput.value.trim();
      if (!peer) {
        peerInput.focus();
        throw new Error('Enter the address or prefix of the peer.');
      }
      showNotice(output, describeMissingMedia([await downloadDump({peer, no_payload: String(payloadInput.checked)})]));
    };
    const downloadAllLegs = async () => {
      await downloadDump({no_payload: 'true'});
    };
    const button = createActionButton('Download partial file', output, downloadPeerFile);
    peerInput.addEventListener('keydown', ({key}) => key === 'Enter' && button.click());
    this.addressList = createHtml('datalist', {id: 'peer-addresses'});
    this.element = createCard('File for a carrier',
      createHtml('div', {class: 'export-form'},
        createHtml('label', {}, 'Only this peer’s packets, without node names', peerInput),
        this.addressList,
        createHtml('label', {class: 'checkbox'}, payloadInput, 'Omit audio, DTMF digits and keys'),
        button),
      output,
      createHtml('footer', {}, createHtml('span', {class: 'muted'}, 'For internal use, with all legs and node names:'),
        createActionButton('Download without audio', output, downloadAllLegs)));
  }

  /** @param {Ladder} ladder */
  suggestPeers({participants}) {
    const addresses = participants.flatMap((participant) => participant.is_node ? [] : participant.addresses);
    this.addressList.replaceChildren(...addresses.map((value) => createHtml('option', {value})));
  }
}
