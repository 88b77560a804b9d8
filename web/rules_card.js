import {requestJson, requestResource} from './api.js';
import {createActionButton, createCard, createField, createHtml, createTable, showNotice} from './dom.js';
import {formatName, formatTime} from './format.js';

const SELECTIONS = ['number', 'peer', 'header', 'finding'];
const COMMANDS = ['pause_header', 'resume_header', 'pause_dtmf', 'resume_dtmf'];
const DAY_SECONDS = 86400;
const MAX_ROW_COUNT = 100;
// A removal moves another rule's button under the pointer.
const REMOVAL_INTERVAL_MS = 700;

/** @typedef {Record<string, string> & {payload_retention_seconds?: number}} Rule */

/**
 * @param {Rule} rule
 * @param {string[]} names
 */
function formatSettings(rule, names) {
  return names.filter((name) => rule[name]).map((name) => `${formatName(name)} ${rule[name]}`).join(', ');
}

/**
 * @param {string} name
 * @param {string[]} values
 */
function createSelect(name, values) {
  return createHtml('select', {name}, values.map((value) => createHtml('option', {}, value)));
}

/** @param {HTMLFormElement} form */
function makeRuleQuery(form) {
  const {selection, value, days, ...settings} = /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(form)));
  const retention = days.trim() && String(Math.round(Number(days) * DAY_SECONDS));
  const entries = Object.entries({[selection]: value, payload_retention_seconds: retention, ...settings});
  return new URLSearchParams(entries.filter(([, text]) => text));
}

export async function createRulesCard() {
  const output = createHtml('div', {class: 'action-output'});
  const list = createHtml('div', {class: 'rules'});
  /** @type {Rule[]} */
  let rules = [];
  const filter = createField('Find a rule', 'filter');

  /** @param {Rule} rule */
  const createRow = (rule) => [
    createHtml('code', {}, rule.id),
    formatSettings(rule, SELECTIONS),
    rule.record,
    rule.payload_retention_seconds ? `${Number((rule.payload_retention_seconds / DAY_SECONDS).toPrecision(3))} days` : '',
    formatSettings(rule, COMMANDS),
    `${formatTime(rule.created_at)} by ${rule.user}`,
    createActionButton('Remove', output, () => removeRule(rule.id)),
  ];
  function showRules() {
    const text = filter.querySelector('input')?.value.trim().toLowerCase() ?? '';
    const matches = rules.filter((rule) => Object.values(rule).join(' ').toLowerCase().includes(text));
    list.replaceChildren(matches.length === 0 ?
      createHtml('p', {class: 'empty'}, rules.length === 0 ? 'There is no rule, so every call is recorded.' : 'No rule matches.') :
      createTable(['Id', 'Calls', 'Record', 'Payload retention', 'Commands', 'Added', ''], matches.slice(-MAX_ROW_COUNT).map(createRow)));
    if (matches.length > MAX_ROW_COUNT) {
      list.append(createHtml('p', {class: 'muted'}, `These are the latest ${MAX_ROW_COUNT} of ${matches.length} rules.`));
    }
  }
  async function loadRules() {
    ({rules} = await requestJson('rules'));
    showRules();
  }
  /**
   * @param {string} path
   * @param {string} method
   */
  async function changeRules(path, method) {
    showNotice(output, (await requestResource(path, {method})).json.message);
    await loadRules();
  }

  /** @param {string} id */
  async function removeRule(id) {
    list.inert = true;
    await changeRules(`rules/${id}`, 'DELETE').finally(() => setTimeout(() => list.inert = false, REMOVAL_INTERVAL_MS));
  }
  async function addRule() {
    await changeRules(`rules?${makeRuleQuery(form)}`, 'POST');
    /** @type {HTMLInputElement} */ (form.elements.namedItem('value')).value = '';
  }

  const addButton = createActionButton('Add rule', output, addRule, 'primary');
  /** @type {HTMLFormElement} */
  const form = createHtml('form', {class: 'controls'},
    createHtml('label', {}, 'Calls with', createSelect('selection', SELECTIONS)),
    createField('Value', 'value'),
    createHtml('label', {}, 'Record', createSelect('record', ['all', 'headers', 'signaling'])),
    createField('Payload retention in days', 'days'),
    COMMANDS.map((name) => createField(formatName(name), name, name.endsWith('header') ? 'NAME=VALUE' : 'Digits')),
    addButton);
  filter.addEventListener('input', showRules);
  await loadRules();
  return createCard('Recording rules', form, output, createHtml('div', {class: 'controls'}, filter), list);
}
