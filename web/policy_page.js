import {createHtml} from './dom.js';
import {createRulesCard} from './rules_card.js';
import {createSubscriberCard} from './subscriber_card.js';

export async function renderPolicyPage() {
  return createHtml('div', {class: 'page'},
    createHtml('header', {}, createHtml('h1', {}, 'Recording policy')),
    await Promise.all([createRulesCard(), createSubscriberCard()]));
}
