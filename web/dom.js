// Element constructors. Strings always become text nodes, so text from packets is never parsed as markup.

import {isCancellation} from './cancellation.js';

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | EventListener>} Attributes */

/**
 * Format characters are invisible, and those such as U+202E reorder the text after them.
 * @param {string} text
 */
function escapeFormatCharacters(text) {
  return text.replace(/\p{Cf}/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes A function is the listener for the event of that name.
 * @param {(Child | Child[])[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else if (name === 'title') element.setAttribute(name, escapeFormatCharacters(String(value)));
    else if (value !== false) element.setAttribute(name, String(value));
  }
  for (const child of children.flat()) {
    if (child) element.append(typeof child === 'string' ? escapeFormatCharacters(child) : child);
  }
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {...(Child | Child[])} children
 */
export function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {...(Child | Child[])} children
 */
export function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/**
 * @param {string} text
 * @param {'good' | 'warning' | 'bad' | 'neutral'} tone
 */
export function createBadge(text, tone) {
  return createHtml('span', {class: `badge ${tone}`}, text);
}

/**
 * @param {string} title
 * @param {...(Child | Child[])} children
 */
export function createCard(title, ...children) {
  return createHtml('section', {class: 'card'}, createHtml('h2', {}, title), ...children);
}

/**
 * Returns a text input with its label.
 * @param {string} label
 * @param {string} name
 */
export function createField(label, name, placeholder = '') {
  return createHtml('label', {}, label, createHtml('input', {name, placeholder, autocomplete: 'off', spellcheck: 'false'}));
}

/** @param {unknown} error */
export function createErrorNotice(error) {
  return createHtml('p', {class: 'notice bad', role: 'alert'}, error instanceof Error ? error.message : String(error));
}

/**
 * Adds `notice` to `container` or, if the user has left its page, to the alerts above every page.
 * @param {HTMLElement} container
 * @param {HTMLElement} notice
 */
function appendNotice(container, notice) {
  if (container.isConnected) {
    container.append(notice);
    if (container.childElementCount === 1) notice.scrollIntoView({block: 'nearest'});
    return;
  }
  notice.append(createHtml('button', {type: 'button', click: () => notice.remove()}, 'Dismiss'));
  document.getElementById('alerts')?.append(notice);
}

/**
 * @param {HTMLElement} container
 * @param {unknown} error
 */
export function showError(container, error) {
  if (!isCancellation(error)) appendNotice(container, createErrorNotice(error));
}

/**
 * @param {HTMLElement} container
 * @param {string | false} text
 */
export function showNotice(container, text) {
  if (!text) return;
  const notice = createHtml('p', {class: 'notice warning', role: 'status'}, text);
  appendNotice(container, notice);
  notice.scrollIntoView({block: 'nearest'});
}

/** @param {string} title */
function getColumnAttributes(title) {
  return {class: title.startsWith('>') && 'numeric'};
}

/**
 * @param {string[]} titles A title that starts with ">" gives a right-aligned column.
 * @param {(Child | Child[])[][]} rows
 */
export function createTable(titles, rows) {
  const header = titles.map((title) => createHtml('th', getColumnAttributes(title), title.replace(/^>/, '')));
  const body = rows.map((cells) =>
    createHtml('tr', {}, cells.map((cell, index) => createHtml('td', getColumnAttributes(titles[index]), cell))));
  return createHtml('div', {class: 'scrollable'},
    createHtml('table', {}, createHtml('thead', {}, createHtml('tr', {}, header)), createHtml('tbody', {}, body)));
}

/**
 * Returns a button that is disabled while `action` runs, and shows its error in `errorContainer`.
 * @param {string} label
 * @param {HTMLElement} errorContainer
 * @param {() => Promise<unknown>} action
 */
export function createActionButton(label, errorContainer, action, className = '') {
  const button = createHtml('button', {type: 'button', class: className}, label);
  button.addEventListener('click', async (event) => {
    // The second click of a double click can hit a button that the first one has moved there.
    if (event.detail > 1) return;
    button.disabled = true;
    errorContainer.replaceChildren();
    await action().catch((error) => showError(errorContainer, error));
    button.disabled = false;
  });
  return button;
}

/**
 * Makes `current` equal to `next` and keeps its unchanged nodes, and so the selection and scroll positions in them.
 * Event listeners are not transferred.
 * @param {ChildNode} current
 * @param {ChildNode} next
 */
export function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (!current.cloneNode().isEqualNode(next.cloneNode())) {
    current.replaceWith(next);
    return;
  }
  const [children, nextChildren] = [[...current.childNodes], [...next.childNodes]];
  nextChildren.forEach((child, index) => children[index] ? updateNode(children[index], child) : current.appendChild(child));
  children.slice(nextChildren.length).forEach((child) => child.remove());
}
