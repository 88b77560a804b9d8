import {ApiError, REFRESH_INTERVAL_MS, getCallPath, requestResource} from './api.js';
import {renderCallPage} from './call_page.js';
import {cancelAllRequests, cancelPageRequests} from './cancellation.js';
import {createErrorNotice, createHtml, updateNode} from './dom.js';
import {renderHealthPage} from './health_page.js';
import {renderMaintenancePage} from './maintenance_page.js';
import {renderPolicyPage} from './policy_page.js';
import {renderSearchPage} from './search_page.js';
import {renderSignInPage} from './sign_in_page.js';
import {renderStatisticsPage} from './statistics_page.js';
import {finishSingleSignOn, renderCommandApprovalPage} from './single_sign_on.js';
import {getToken, removeToken, shareToken} from './token.js';

const main = /** @type {HTMLElement} */ (document.querySelector('main'));
const lookupForm = /** @type {HTMLFormElement} */ (document.getElementById('lookup'));
let navigationCount = 0;
/** @type {unknown[]} The sign-in page shows it once. */
const signInErrors = [];

/** @param {string} text A typed address may have a "%" that starts no escape. */
function decodeArgument(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

/** @returns {Promise<HTMLElement>} */
async function renderRoute() {
  if (!getToken()) return renderSignInPage(() => showRoute(), signInErrors.pop());
  const [, page, argument] = location.hash.match(/^#\/(\w+)[/?]?(.*)$/) ?? [];
  try {
    if ((page === 'calls' || page === 'provisional') && argument) {
      return await renderCallPage(decodeArgument(argument), page === 'provisional', showRoute);
    }
    if (page === 'statistics') return await renderStatisticsPage(new URLSearchParams(argument), navigateTo);
    if (page === 'health') return await renderHealthPage(argument === 'all');
    if (page === 'login') return await renderCommandApprovalPage(argument);
    if (page === 'policy') return await renderPolicyPage();
    if (page === 'maintenance') return await renderMaintenancePage();
    return await renderSearchPage(new URLSearchParams(argument), navigateTo);
  } catch (error) {
    const notice = createErrorNotice(error);
    if (!(error instanceof ApiError && error.status < 500)) {
      notice.classList.add('refreshing');
      notice.append(' Retrying…');
    }
    return notice;
  }
}

/**
 * A page with the class "refreshing" is rendered again at an interval. It must have no event listeners.
 * @param {number} navigation
 */
function scheduleRefresh(navigation) {
  setTimeout(() => {
    if (navigation !== navigationCount) return;
    if (document.hidden) scheduleRefresh(navigation);
    else showRoute(true);
  }, REFRESH_INTERVAL_MS);
}

async function showRoute(isRefresh = false) {
  const navigation = ++navigationCount;
  main.setAttribute('aria-busy', 'true');
  if (!isRefresh) {
    cancelPageRequests();
    main.replaceChildren(createHtml('p', {class: 'empty'}, 'Loading…'));
    document.title = 'callcap';
  }
  const page = await renderRoute();
  if (navigation !== navigationCount) return;
  const isRefreshing = page.classList.contains('refreshing');
  if (isRefresh && isRefreshing && main.firstChild) updateNode(main.firstChild, page);
  else main.replaceChildren(page);
  if (isRefreshing) scheduleRefresh(navigation);
  main.setAttribute('aria-busy', 'false');
  document.title = `${main.querySelector('h1')?.textContent ?? 'Error'} · callcap`;
  document.body.classList.toggle('signed-in', Boolean(getToken()));
  if (!getToken()) document.getElementById('alerts')?.replaceChildren();
  for (const link of document.querySelectorAll('nav a')) {
    link.classList.toggle('current', (location.hash || '#/search').startsWith(String(link.getAttribute('href'))));
  }
}

/** @param {string} hash */
function navigateTo(hash) {
  if (location.hash !== hash) {
    location.hash = hash;
    return;
  }
  history.replaceState(null, '');
  showRoute();
}

/** The page forgets its token at once, also if the node cannot end the session. */
async function signOut() {
  const token = getToken();
  removeToken();
  try {
    await requestResource('login/session', {method: 'DELETE', token, signal: new AbortController().signal});
  } catch (error) {
    if (error instanceof ApiError && error.status === 401) return;
    signInErrors.push(new Error('The node did not confirm the sign-out. A single sign-on session may still be valid.'));
    showRoute();
  }
}

lookupForm.addEventListener('submit', (event) => {
  event.preventDefault();
  const identifier = String(new FormData(lookupForm).get('call_id')).trim();
  if (identifier) navigateTo(`#/${getCallPath(identifier)}`);
  lookupForm.reset();
});
document.getElementById('sign-out')?.addEventListener('click', signOut);
main.addEventListener('click', () => history.replaceState({...history.state, scrollY}, ''));
addEventListener('hashchange', () => showRoute().then(() => scrollTo(0, history.state?.scrollY ?? 0)));
// A page in the back-forward cache misses a sign-out and the revocation of its token.
addEventListener('pagehide', () => {
  ++navigationCount;
  cancelAllRequests();
  main.replaceChildren();
});
addEventListener('pageshow', ({persisted}) => persisted && location.reload());
// A reload asks for current results.
history.replaceState(null, '');
finishSingleSignOn().catch((error) => signInErrors.push(error)).then(() => shareToken(showRoute));
