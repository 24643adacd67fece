// The part of the console that needs the API token, which stays in the page's memory.
import { createElement, getElement, setText, updateChildren } from './dom.js';

const POLL_INTERVAL_MILLIS = 2000;

/** Above the router's own timeout of a lookup. */
const REQUEST_TIMEOUT_MILLIS = 15_000;

let token = '';
let pollTimer;
let lookupCount = 0;

/** Returns the JSON body, which has a `message` if the call has failed. */
async function callApi(path) {
  const response = await fetch(`v1/${path}`, {
    cache: 'no-store',
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (response.status === 401)
    throw new Error('The token is wrong. It is in the file api.token of the data directory.');
  return response.json();
}

function createServiceRow({ address, standby, last_result: result }) {
  const cells = [address, standby ? 'standby' : 'primary', result?.status ?? 'PENDING', result?.expires_at ?? '–'];
  return createElement('tr', {}, ...[...cells, result?.message ?? ''].map((text) => createElement('td', {}, text)));
}

async function pollServices() {
  try {
    const { services, message } = await callApi('services');
    if (!services) throw new Error(message);
    const emptyRow = createElement('tr', {}, createElement('td', { colspan: 5 }, 'No service is registered.'));
    updateChildren(getElement('services'), ...(services.length > 0 ? services.map(createServiceRow) : [emptyRow]));
    setText('token-error', '');
    getElement('api-panel').hidden = false;
  } catch (error) {
    setText('token-error', error.message);
    getElement('api-panel').hidden = true;
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollServices, POLL_INTERVAL_MILLIS);
}

async function lookUpAddress(address) {
  const lookupNumber = ++lookupCount;
  setText('lookup-result', 'Looking up…');
  const text = await callApi(`records/${encodeURIComponent(address)}?client=console`).then(
    (result) => JSON.stringify(result, null, 2),
    (error) => error.message,
  );
  if (lookupNumber === lookupCount) setText('lookup-result', text);
}

function addSubmitListener(formId, listener) {
  getElement(formId).addEventListener('submit', (event) => {
    event.preventDefault();
    listener(event.target.querySelector('input').value.trim());
  });
}

export function startApiPanel() {
  addSubmitListener('token-form', (newToken) => {
    token = newToken;
    pollServices();
  });
  addSubmitListener('lookup-form', lookUpAddress);
}
