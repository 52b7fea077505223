// Keeps the elements with data-live current. No form with text is inside one, so a draft and its focus stay.
const retryDelayMs = 3000;
const { eventsPath, user } = document.querySelector("main").dataset;
const status = document.querySelector("[role=status]");
let events;
let [isOutdated, isRefreshing, hasEnded] = [false, false, false];

function reportInterruption() {
  status.textContent = "Live updates are interrupted, so this page may be out of date.";
}

// A browser has six HTTP/1.1 connections per server, so a hidden tab releases its own.
function updateConnection() {
  events?.close();
  if (document.hidden || hasEnded) return;
  events = new EventSource(eventsPath);
  events.onmessage = ({ data }) => (data === "changed" ? refreshBoard() : reportInterruption());
  events.onerror = () => {
    reportInterruption();
    if (events.readyState === EventSource.CLOSED) setTimeout(updateConnection, retryDelayMs);
  };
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

async function loadBoard() {
  const response = await fetch(eventsPath.replace("/events", ""), { signal: AbortSignal.timeout(30_000) });
  if (!response.ok && response.status !== 403) throw new Error(`the page has the status ${response.status}`);
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  hasEnded = page.querySelector("main").dataset.user !== user;
  const nextRegions = page.querySelectorAll("[data-live]");
  document.querySelectorAll("[data-live]").forEach((region, index) => mergeChildren(region, hasEnded ? [] : [...nextRegions[index].children]));
  status.textContent = "";
  if (!hasEnded) return;
  status.textContent = `Live updates have stopped, because ${user} ${response.ok ? "has signed out" : "was removed from this board"}.`;
  updateConnection();
}

async function refreshBoard() {
  isOutdated = true;
  if (isRefreshing) return;
  isRefreshing = true;
  while (isOutdated && !hasEnded) {
    isOutdated = false;
    try {
      await loadBoard();
    } catch {
      reportInterruption();
      isOutdated = true;
      await new Promise((resolve) => setTimeout(resolve, retryDelayMs));
    }
  }
  isRefreshing = false;
}

document.addEventListener("visibilitychange", updateConnection);
updateConnection();
