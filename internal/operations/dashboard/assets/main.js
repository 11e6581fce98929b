// Sign-in, navigation and polling. The URL fragment holds #channel=NAME, or #token=TOKEN until it has been read.

import { AuthenticationError, deleteToken, fetchChannel, fetchStatus, fetchTimeline, getToken, setToken } from "./api.js";
import { createChannelDetail } from "./channel.js";
import { connectChannelControls, refreshChannels } from "./channels.js";
import { renderCluster } from "./cluster.js";
import { createNotice, getElement, setContent } from "./dom.js";
import { Poller } from "./poller.js";

const POLL_INTERVAL_MS = 2000;

const dialog = /** @type {HTMLDialogElement} */ (getElement("channel"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** @param {string} name */
const getFragmentValue = (name) => new URLSearchParams(location.hash.slice(1)).get(name);
const clearFragment = () => history.replaceState(null, "", location.pathname);

/** @type {(id: string, title: string) => (error: Error) => void} */
const createErrorHandler = (id, title) => (error) => setContent(id, createNotice({ color: "missed", title, text: error.message }));

const clusterPoller = new Poller(POLL_INTERVAL_MS, async (signal) => {
  renderCluster(...await Promise.all([fetchStatus(signal), fetchTimeline(signal)]));
  getElement("connection").hidden = true;
}, (error) => {
  if (error instanceof AuthenticationError) {
    signOut(`The server refused the token: ${error.message}.`);
  } else {
    getElement("connection").hidden = false;
    setContent("connection", `This server does not answer (${error.message}). The figures below are outdated; every other server has the same dashboard.`);
  }
});

const listPoller = new Poller(POLL_INTERVAL_MS, refreshChannels, createErrorHandler("channels", "Cannot list the channels:"));

const detailPoller = new Poller(POLL_INTERVAL_MS, async (signal) => {
  setContent("channel-detail", ...createChannelDetail(await fetchChannel(getFragmentValue("channel") ?? "", signal)));
}, createErrorHandler("channel-detail", "Cannot read the channel:"));

function showSelectedChannel() {
  const name = getToken() && getFragmentValue("channel");
  if (!name) {
    detailPoller.stop();
    dialog.close();
    return;
  }
  setContent("channel-name", name);
  setContent("channel-detail");
  getElement("watch").setAttribute("href", `/watch/${encodeURIComponent(name)}`);
  dialog.showModal();
  detailPoller.restart();
}

function applySession() {
  const isSignedIn = Boolean(getToken());
  getElement("sign-in").hidden = isSignedIn;
  getElement("dashboard").hidden = getElement("sign-out").hidden = !isSignedIn;
  for (const poller of [clusterPoller, listPoller]) {
    if (isSignedIn) {
      poller.restart();
    } else {
      poller.stop();
    }
  }
  if (!isSignedIn) {
    tokenInput.focus();
  }
  showSelectedChannel();
}

/** @param {string} message */
function signOut(message) {
  deleteToken();
  setContent("sign-in-error", message);
  setContent("identity");
  applySession();
}

/** Returns whether the fragment held a token, which then leaves the address bar. */
function takeFragmentToken() {
  const token = getFragmentValue("token");
  if (token) {
    setToken(token);
    clearFragment();
  }
  return Boolean(token);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
  applySession();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
// The event is asynchronous, so another channel may be open by then.
dialog.addEventListener("close", () => {
  if (!dialog.open && getToken()) {
    clearFragment();
    detailPoller.stop();
  }
});
addEventListener("hashchange", () => (takeFragmentToken() ? applySession() : showSelectedChannel()));
connectChannelControls(() => listPoller.restart());
takeFragmentToken();
applySession();
