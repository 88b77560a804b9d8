// Element constructors. Strings always become text nodes, so text from packets is never parsed as markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | EventListener>} Attributes */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes A function is the listener for the event of that name.
 * @param {(Child | Child[])[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name, value);
    else if (value !== false) element.setAttribute(name, String(value));
  }
  for (const child of children.flat()) {
    if (child) element.append(child);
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

/** @param {unknown} error */
export function createErrorNotice(error) {
  return createHtml('p', {class: 'notice bad', role: 'alert'}, error instanceof Error ? error.message : String(error));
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
 * @param {() => Promise<void>} action
 */
export function createActionButton(label, errorContainer, action, className = '') {
  const button = createHtml('button', {type: 'button', class: className}, label);
  button.addEventListener('click', async () => {
    button.disabled = true;
    errorContainer.replaceChildren();
    await action().catch((error) => errorContainer.replaceChildren(createErrorNotice(error)));
    button.disabled = false;
  });
  return button;
}

/**
 * Calls `reload` after a delay if `page` is still shown.
 * @param {HTMLElement} page
 * @param {() => void} reload
 */
export function scheduleReload(page, reload) {
  const RELOAD_DELAY_MS = 5000;
  setTimeout(() => {
    if (page.isConnected && document.hidden) scheduleReload(page, reload);
    else if (page.isConnected) reload();
  }, RELOAD_DELAY_MS);
}
