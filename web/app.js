import {ApiError, getCallPath, getToken, removeToken} from './api.js';
import {renderCallPage} from './call_page.js';
import {createErrorNotice} from './dom.js';
import {renderHealthPage} from './health_page.js';
import {renderSearchPage} from './search_page.js';
import {renderSignInPage} from './sign_in_page.js';

const main = /** @type {HTMLElement} */ (document.querySelector('main'));
const lookupForm = /** @type {HTMLFormElement} */ (document.getElementById('lookup'));
let navigationCount = 0;

async function renderRoute() {
  if (!getToken()) return renderSignInPage(showRoute);
  const [, page, argument] = location.hash.match(/^#\/(\w+)[/?]?(.*)$/) ?? [];
  try {
    if (page === 'calls') return await renderCallPage(decodeURIComponent(argument), showRoute);
    if (page === 'health') return await renderHealthPage(showRoute);
    return await renderSearchPage(new URLSearchParams(argument), navigateTo);
  } catch (error) {
    if (!(error instanceof ApiError && error.status === 401)) return createErrorNotice(error);
    removeToken();
    return renderSignInPage(showRoute);
  }
}

async function showRoute() {
  const navigation = ++navigationCount;
  main.setAttribute('aria-busy', 'true');
  const page = await renderRoute();
  if (navigation !== navigationCount) return;
  main.replaceChildren(page);
  main.setAttribute('aria-busy', 'false');
  document.title = `${page.querySelector('h1')?.textContent ?? 'Error'} · callcap`;
  document.body.classList.toggle('signed-in', Boolean(getToken()));
  for (const link of document.querySelectorAll('nav a')) {
    link.classList.toggle('current', (location.hash || '#/search').startsWith(String(link.getAttribute('href'))));
  }
}

/** @param {string} hash */
function navigateTo(hash) {
  if (location.hash === hash) showRoute();
  else location.hash = hash;
}

lookupForm.addEventListener('submit', (event) => {
  event.preventDefault();
  const identifier = String(new FormData(lookupForm).get('call_id')).trim();
  if (identifier) navigateTo(`#/${getCallPath(identifier)}`);
  lookupForm.reset();
});
document.getElementById('sign-out')?.addEventListener('click', () => {
  removeToken();
  showRoute();
});
addEventListener('hashchange', () => showRoute().then(() => scrollTo(0, 0)));
showRoute();
