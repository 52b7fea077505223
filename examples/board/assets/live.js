// Keeps the elements with data-live current. No form with text is inside one, so a draft and its focus stay.
import "./draft.js";

const pollIntervalMs = 3000;
// A browser has six HTTP/1.1 connections per server. Further windows poll, so that pages and forms can still load.
const maxStreamCount = 3;
const getUser = (page) => page.querySelector("header").dataset.user;
const user = getUser(document);
const { eventsPath } = document.querySelector("main").dataset;
const status = document.querySelector("[role=status]");
let streamController, loadController;
let [isOutdated, isRefreshing, isCleared] = [false, false, false];

function reportInterruption() {
  status.textContent = "Live updates are interrupted, so this page may be out of date.";
  streamController?.abort();
}

function clearBoard(reason) {
  isCleared = true;
  for (const region of document.querySelectorAll("[data-live]")) region.replaceChildren();
  status.textContent = `Live updates have stopped, because ${user} ${reason}.`;
  streamController?.abort();
  loadController?.abort(); // An earlier load would show the board again.
}

// Keeps the children that are unchanged, and with them an open confirmation.
function mergeChildren(region, nextChildren) {
  const getKey = (child) => JSON.stringify([child.id, child.getAttribute("href"), child.textContent]);
  const nextKeys = nextChildren.map(getKey);
  for (const child of [...region.children]) if (!nextKeys.includes(getKey(child))) child.remove();
  nextChildren.forEach((child, index) => {
    const current = region.children.item(index);
    if (current === null || getKey(current) !== nextKeys[index]) region.insertBefore(child, current);
  });
}

async function loadBoard(signal) {
  const response = await fetch(eventsPath.replace("/events", ""), { signal: AbortSignal.any([signal, AbortSignal.timeout(30_000)]) });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  // The status refers to the user who is signed in now, so it means a removal only if that is this page's user.
  if (getUser(page) !== user) return clearBoard("has signed out");
  if (response.status === 403) return clearBoard("was removed from this board");
  if (!response.ok) return reportInterruption();
  const nextRegions = page.querySelectorAll("[data-live]");
  document.querySelectorAll("[data-live]").forEach((region, index) => mergeChildren(region, [...nextRegions[index].children]));
  isCleared = false;
  status.textContent = "";
}

async function refreshBoard() {
  isOutdated = true;
  if (isRefreshing) return;
  isRefreshing = true;
  while (isOutdated) {
    isOutdated = false;
    loadController = new AbortController();
    await loadBoard(loadController.signal).catch(() => loadController.signal.aborted || reportInterruption());
  }
  isRefreshing = false;
}

// Returns true when the stream has ended or controller is aborted.
async function readEvents(controller) {
  if (controller.signal.aborted) return true;
  const events = new EventSource(eventsPath);
  events.onmessage = ({ data }) => (data === "changed" ? refreshBoard() : reportInterruption());
  events.onerror = () => controller.abort();
  await new Promise((resolve) => controller.signal.addEventListener("abort", resolve));
  events.close();
  return true;
}

// Reads a stream, if one of the locks is free. It then loads the page, whose reply tells why the stream has ended.
async function updateBoard() {
  streamController = new AbortController();
  for (let index = 0; index < maxStreamCount && !isCleared; index++) {
    if (await navigator.locks.request(`stream-${index}`, { ifAvailable: true }, (lock) => lock && readEvents(streamController))) break;
  }
  streamController = undefined;
  if (!document.hidden) await refreshBoard();
}

// A stream keeps the cookies of its request, so it cannot report a sign-out.
async function pollServer() {
  try {
    const response = await fetch("/user", { signal: AbortSignal.timeout(10_000) });
    if (!response.ok) return reportInterruption();
    if ((await response.text()) !== user) return clearBoard("has signed out");
  } catch {
    return reportInterruption();
  }
  if (!document.hidden && !streamController) await updateBoard();
}

// A hidden tab releases its connection and its lock.
document.addEventListener("visibilitychange", () => (document.hidden ? streamController?.abort() : pollServer()));
setInterval(pollServer, pollIntervalMs);
pollServer();
