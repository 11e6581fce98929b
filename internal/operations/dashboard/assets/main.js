// Sign-in, navigation and polling.

import { AuthenticationError, createPlaybackToken, deleteToken, fetchChannel, fetchChannelHistory, fetchHealth, fetchStatus, fetchTimeline, getToken, setToken } from "./api.js";
import { createChannelDetail } from "./channel.js";
import { clearChannelDetails, connectChannelControls, refreshChannels, refreshLadders, setClusterStatus } from "./channels.js";
import { renderCluster, renderLostConnection } from "./cluster.js";
import { clearAllContent, getElement, setContent } from "./dom.js";
import { readFragment, updateFragment } from "./fragment.js";
import { Freshness } from "./freshness.js";
import { connectWorkerControls, refreshOperations } from "./operations.js";
import { Poller } from "./poller.js";
import { loadRecordingTables } from "./recordings.js";
import { refreshThumbnails } from "./thumbnails.js";

const POLL_INTERVAL_MS = 2000;
/** Above this age of the controller's figures, the server reports a problem. */
const MAX_LOAD_AGE_SECONDS = 3;

const dialog = /** @type {HTMLDialogElement} */ (getElement("channel"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const clusterFreshness = new Freshness("dashboard", "connection");
const listFreshness = new Freshness("channels", "channels-notice");
const workerFreshness = new Freshness("workers", "workers-notice");
const detailFreshness = new Freshness("channel-detail", "channel-notice");

const clusterPoller = new Poller(POLL_INTERVAL_MS, async (signal) => {
  const [status, timeline] = await Promise.all([fetchStatus(signal), fetchTimeline(signal)]);
  signal.throwIfAborted();
  renderCluster(status, timeline);
  setClusterStatus(status);
  getElement("dashboard").hidden = false;
  const isLoadOutdated = status.load_age_seconds > MAX_LOAD_AGE_SECONDS;
  if (status.starting) {
    clusterFreshness.reset();
    clusterFreshness.markStale("No figures yet.", `Server ${status.server} has not loaded them.`);
    return;
  }
  if (status.has_quorum || isLoadOutdated) {
    clusterFreshness.markCurrent(status.load_age_seconds);
  }
  if (!status.has_quorum || isLoadOutdated) {
    clusterFreshness.markStale("Outdated figures.", `Server ${status.server} cannot refresh them.`);
  }
}, (error) => {
  if (error instanceof AuthenticationError) {
    signOut(error.message);
  } else {
    renderLostConnection();
    clusterFreshness.markStale("No status from this server.", `${error.message} Every other server has the same dashboard.`);
  }
});

const listPoller = new Poller(POLL_INTERVAL_MS, async (signal) => {
  await Promise.all([refreshChannels(signal), refreshLadders(signal)]);
  listFreshness.markCurrent();
}, (error) => listFreshness.markStale("Cannot list the channels.", error.message));

const operationsPoller = new Poller(5 * POLL_INTERVAL_MS, async (signal) => {
  await refreshOperations(signal);
  workerFreshness.markCurrent();
}, (error) => workerFreshness.markStale("Cannot read the workers, usage or settings.", error.message));

const detailPoller = new Poller(POLL_INTERVAL_MS, async (signal) => {
  const name = readFragment().get("channel") ?? "";
  const [channel, history, recordings, health] = await Promise.all([
    fetchChannel(name, signal), fetchChannelHistory(name, signal), loadRecordingTables(name, signal), fetchHealth(name, signal).catch(() => undefined),
  ]);
  // An earlier token may have expired, or its key may be revoked.
  const fragment = channel.playback_policy === "signed" ? `#token=${(await createPlaybackToken(name, signal)).token}` : "";
  await refreshThumbnails([channel], signal);
  signal.throwIfAborted();
  setContent("channel-detail", ...createChannelDetail(channel, history, health), ...recordings);
  for (const link of dialog.querySelectorAll('a[href^="/watch/"]')) {
    /** @type {HTMLAnchorElement} */ (link).href = link.getAttribute("href")?.replace(/(#.*)?$/, fragment) ?? "";
  }
  detailFreshness.markCurrent();
}, (error) => detailFreshness.markStale("Cannot read the channel.", error.message));

/** Removes the panel's links, which can hold a playback token. */
function clearChannelPanel() {
  detailPoller.stop();
  setContent("channel-detail");
  getElement("watch").removeAttribute("href");
}

function showSelectedChannel() {
  const name = getToken() && readFragment().get("channel");
  clearChannelPanel();
  if (!name) {
    dialog.close();
    return;
  }
  setContent("channel-name", name);
  detailFreshness.reset();
  getElement("watch").setAttribute("href", `/watch/${encodeURIComponent(name)}`);
  dialog.showModal();
  detailPoller.restart();
}

/** Removes everything that an earlier token has read. The figures appear once the server has accepted the current one. */
function applySession() {
  const isSignedIn = Boolean(getToken());
  clearAllContent();
  clearChannelDetails();
  clusterFreshness.reset();
  listFreshness.reset();
  workerFreshness.reset();
  getElement("dashboard").hidden = true;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  for (const poller of [clusterPoller, listPoller, operationsPoller]) {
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
  applySession();
  setContent("sign-in-error", message);
}

/** Returns whether the fragment held a token, which then leaves the address bar. */
function takeFragmentToken() {
  const token = readFragment().get("token");
  if (token) {
    setToken(token);
    updateFragment({ token: "" });
  }
  return Boolean(token);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value.trim());
  tokenInput.value = "";
  applySession();
});
getElement("sign-out").addEventListener("click", () => {
  history.replaceState(null, "", location.pathname);
  signOut("");
});
// The event is asynchronous, so another channel may be open by then.
dialog.addEventListener("close", () => {
  if (!dialog.open && getToken()) {
    updateFragment({ channel: "" });
    clearChannelPanel();
  }
});
addEventListener("hashchange", () => (takeFragmentToken() ? applySession() : showSelectedChannel()));
connectChannelControls(() => listPoller.restart());
connectWorkerControls(() => operationsPoller.restart());
takeFragmentToken();
applySession();
