import {requestJson, requestResource} from './api.js';
import {createActionButton, createCard, createHtml, createTable, showNotice} from './dom.js';
import {formatName, formatTime} from './format.js';

/** @param {NodeStatus[]} nodes */
function createWindowTable(nodes) {
  const rows = nodes.flatMap(({name, state, maintenance}) =>
    maintenance ? [[name, formatName(state), formatTime(maintenance.end), maintenance.user]] : []);
  if (rows.length === 0) return createHtml('p', {class: 'empty'}, 'No node is in maintenance.');
  return createTable(['Node', 'State', 'Until', 'Started by'], rows);
}

/**
 * @param {NodeStatus[]} nodes
 * @param {boolean} isAdmin
 */
function createMaintenanceCard(nodes, isAdmin) {
  const select = createHtml('select', {name: 'node'},
    nodes.filter((node) => node.state !== 'decommissioned').map((node) => createHtml('option', {}, node.name)));
  const output = createHtml('div', {class: 'action-output'});
  const windows = createHtml('div', {}, createWindowTable(nodes));
  /** @type {(label: string, method: string, resource: string) => HTMLElement} */
  const createButton = (label, method, resource) => createActionButton(label, output, async () => {
    const {json} = await requestResource(`nodes/${encodeURIComponent(select.value)}/${resource}`, {method});
    showNotice(output, [json.message, ...json.notes ?? []].join('; '));
    windows.replaceChildren(createWindowTable((await requestJson('status?brief=true')).nodes));
  });
  return createCard('Restart a node',
    createHtml('div', {class: 'controls'},
      createHtml('label', {}, 'Node', select),
      createButton('Is it safe to stop?', 'GET', 'safe-to-stop'),
      isAdmin && createButton('Start maintenance', 'POST', 'maintenance'),
      isAdmin && createButton('End maintenance', 'DELETE', 'maintenance')),
    output, windows);
}

function createJoinCard() {
  const name = createHtml('input', {name: 'name', autocomplete: 'off', spellcheck: 'false'});
  const roles = createHtml('input', {name: 'roles', value: 'sniffer', title: 'Any of sniffer, store, index and api'});
  const output = createHtml('div', {class: 'action-output'});
  const createToken = async () => {
    const query = new URLSearchParams({roles: roles.value});
    const {json} = await requestResource(`nodes/${encodeURIComponent(` ${name.value}`)}/join-token?${query}`, {method: 'POST'});
    output.replaceChildren(
      createHtml('p', {}, `Run this once on the machine, as root, before ${formatTime(json.expires_at)}:`),
      createHtml('pre', {class: 'command'}, `callcap join ${location.origin} --token ${json.token}`));
  };
  return createCard('Add a machine',
    createHtml('div', {class: 'controls'},
      createHtml('label', {}, 'Name', name), createHtml('label', {}, 'Roles', roles),
      createActionButton('Create join token', output, createToken)),
    output);
}

export async function renderMaintenancePage() {
  const [status, identity] = await Promise.all([requestJson('status?brief=true'), requestJson('identity')]);
  return createHtml('div', {class: 'page'},
    createHtml('header', {}, createHtml('h1', {}, 'Maintenance')),
    createMaintenanceCard(status.nodes, identity.scope === 'admin'),
    identity.name === 'admin' && createJoinCard());
}
