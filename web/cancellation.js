// Signals that end the requests of a page or a sign-in, so that their results cannot appear under the next one.

let pageController = new AbortController();
let signInController = new AbortController();

/** The signal is aborted when the user leaves the current page or signs out. */
export function getPageSignal() {
  return pageController.signal;
}

/** The signal is aborted when the user signs out, in any tab. */
export function getSignInSignal() {
  return signInController.signal;
}

export function cancelPageRequests() {
  pageController.abort();
  pageController = new AbortController();
}

export function cancelAllRequests() {
  cancelPageRequests();
  signInController.abort();
  signInController = new AbortController();
}

/**
 * Throws if `signal` is aborted before or during the wait.
 * @param {number} durationMs
 * @param {AbortSignal} signal
 */
export async function sleepFor(durationMs, signal) {
  signal.throwIfAborted();
  await new Promise((resolve) => setTimeout(resolve, durationMs));
  signal.throwIfAborted();
}

/** @param {unknown} error */
export function isCancellation(error) {
  return error instanceof DOMException && error.name === 'AbortError';
}
