import {createHtml} from './dom.js';

/**
 * @param {string[][]} fields The name, label and placeholder of each.
 * @param {URLSearchParams} query
 */
export function createTextFields(fields, query) {
  return fields.map(([name, label, placeholder]) => createHtml('label', {class: name}, label,
    createHtml('input', {name, placeholder, value: query.get(name) ?? ''})));
}

/**
 * Returns a form that opens `page` with its fields that are not empty.
 * @param {string} page
 * @param {string} buttonLabel
 * @param {(hash: string) => void} navigateTo
 * @param {...(HTMLElement | HTMLElement[])} fields
 */
export function createQueryForm(page, buttonLabel, navigateTo, ...fields) {
  const form = createHtml('form', {class: 'card search-form'}, ...fields, createHtml('button', {class: 'primary'}, buttonLabel));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const entries = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]);
    navigateTo(`#/${page}?${new URLSearchParams(entries.filter(([, value]) => value))}`);
  });
  return form;
}
