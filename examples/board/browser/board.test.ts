import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { fetchStatement, startApplication, startCluster, stopCluster, stopServers } from "./servers.js";

const confidentialText = "Confidential: we are changing suppliers";

async function startHttpServer(listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1").unref();
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

// A pausing application server waits for a reply of this server, between its access check and its fetch.
let handlePause: ((response: ServerResponse) => void) | undefined;
const pauseUrl = await startHttpServer((_, response) => {
  (handlePause ?? (() => response.end()))(response);
  handlePause = undefined;
});
const pauseStatement = `if _, err := http.Get("${pauseUrl}"); err != nil { return err }\n`;
const secondReadStatement = `_, err = session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error { ${fetchStatement} })\nreturn err`;

await startCluster();
const firstUrl = await startApplication();
const secondUrl = await startApplication();
const pausingUrl = await startApplication(pauseStatement + fetchStatement);
const twoReadsUrl = await startApplication(pauseStatement + secondReadStatement);
const launchOptions = {
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"],
};
const browser = await chromium.launch(launchOptions);
const cachingBrowser = await chromium.launch({ ...launchOptions, ignoreDefaultArgs: ["--disable-back-forward-cache"] });
after(() => Promise.all([browser.close(), cachingBrowser.close(), stopServers()]));

async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory !== undefined) await page.screenshot({ path: `${directory}/${name}.png` });
}

async function clickAndLoad(page: Page, name: string, role: "button" | "link" = "button"): Promise<void> {
  await Promise.all([page.waitForEvent("load"), page.getByRole(role, { name, exact: true }).first().click()]);
}

async function submitForm(page: Page, label: string, text: string, buttonName: string): Promise<void> {
  await page.getByLabel(label, { exact: true }).fill(text);
  await clickAndLoad(page, buttonName);
}

/** Returns a page with its own cookies, which a browser sends to every port of the host. */
async function signIn(name: string, userBrowser = browser): Promise<Page> {
  const page = await (await userBrowser.newContext({ viewport: { width: 1100, height: 560 } })).newPage();
  await page.goto(firstUrl);
  await saveScreenshot(page, "sign-in");
  await submitForm(page, "Name", name, "Sign in");
  return page;
}

async function createBoard(title: string): Promise<{ manager: Page; contractor: Page; path: string }> {
  const [manager, contractor] = [await signIn("ana"), await signIn("carl")];
  await submitForm(manager, "Title", title, "Create board");
  await submitForm(manager, "New member", "carl", "Add");
  await submitForm(manager, "Card text", "Welcome, Carl", "Post card");
  return { manager, contractor, path: new URL(manager.url()).pathname };
}

/** Returns a function that removes the contractor on one server, and then posts on the other. */
async function prepareRemovalAndPost(manager: Page, path: string): Promise<() => Promise<void>> {
  const secondTab = await manager.context().newPage();
  await secondTab.goto(secondUrl + path);
  return async () => {
    await manager.getByText("Remove", { exact: true }).click();
    await clickAndLoad(manager, "Remove carl");
    await submitForm(secondTab, "Card text", confidentialText, "Post card");
    assert.equal(await secondTab.getByText(confidentialText).count(), 1);
  };
}

/** Returns the page that the contractor gets from `url` if the removal and the post commit while it loads. */
async function loadDuringRemoval(url: string): Promise<string> {
  const { manager, contractor, path } = await createBoard("Launch plan");
  const removeAndPost = await prepareRemovalAndPost(manager, path);
  const pause = new Promise<ServerResponse>((resolve) => (handlePause = resolve));
  const navigation = contractor.goto(url + path);
  const pausedResponse = await pause;
  await removeAndPost();
  pausedResponse.end();
  return (await navigation)!.text(); // A live update would soon clear the page itself.
}

function assertNoLeak(content: string): void {
  assert.match(content, /Welcome, Carl|no access/);
  assert.ok(!content.includes(confidentialText), "the contractor sees the confidential card");
}

test("an open board updates, keeps a half-typed card, and stops for a removed member", async () => {
  const { manager, contractor, path } = await createBoard("Live");
  await contractor.goto(secondUrl + path);
  const draft = contractor.getByLabel("Card text", { exact: true });
  await draft.pressSequentially("Half a");
  await submitForm(manager, "Card text", "<b>Second</b> card", "Post card");
  await contractor.getByText("<b>Second</b> card").waitFor();
  await contractor.keyboard.type(" thought");
  assert.deepEqual(await contractor.locator("article p").allTextContents(), ["<b>Second</b> card", "Welcome, Carl"]);

  await (await prepareRemovalAndPost(manager, path))();
  await contractor.getByText("carl was removed from this board").waitFor();
  await saveScreenshot(contractor, "removed-while-open");
  assert.equal(await contractor.locator("article").count(), 0);
  assert.equal(await draft.inputValue(), "Half a thought");
  await manager.getByText(confidentialText).waitFor();
});

test("an open board keeps an open confirmation, and stops after a sign-out in another tab", async () => {
  const { manager, contractor, path } = await createBoard("Live");
  await contractor.goto(secondUrl + path);
  await manager.getByText("Delete", { exact: true }).click();
  await submitForm(contractor, "Card text", "Second", "Post card");
  await manager.getByText("Second").waitFor();
  await clickAndLoad(manager, "Delete this card");
  await contractor.getByText("Welcome, Carl").waitFor({ state: "detached" });
  assert.deepEqual(await contractor.locator("article p").allTextContents(), ["Second"]);

  const otherTab = await contractor.context().newPage();
  await otherTab.goto(firstUrl);
  await clickAndLoad(otherTab, "Sign out");
  await submitForm(manager, "Card text", confidentialText, "Post card");
  await contractor.getByText("carl has signed out").waitFor();
  assert.equal(await contractor.locator("article").count(), 0);
});

test("a removed contractor sees the later card on neither server", async () => {
  const { manager, contractor, path } = await createBoard("Launch plan");
  await contractor.goto(secondUrl + path);
  await submitForm(contractor, "Card text", "The logo drafts are ready.\nWhich one do you prefer?", "Post card");
  await manager.reload();
  await saveScreenshot(manager, "board");
  await (await prepareRemovalAndPost(manager, path))();
  await submitForm(contractor, "Card text", "From a stale page", "Post card");
  assert.match(await contractor.getByRole("alert").innerText(), /no access/);
  for (const url of [firstUrl, secondUrl]) {
    assert.equal((await contractor.goto(url + path))?.status(), 403);
    assertNoLeak(await contractor.content());
  }
  await saveScreenshot(contractor, "denied");
});

test("a removal and a post during the contractor's page load leak nothing", async () => {
  assertNoLeak(await loadDuringRemoval(pausingUrl));
});

test("the same check fails if the application authorizes and fetches in two reads", async () => {
  const content = await loadDuringRemoval(twoReadsUrl);
  assert.throws(() => assertNoLeak(content), /the contractor sees the confidential card/);
});

test("users' text stays text", async () => {
  const markup = `"><script>document.title='x'</script><img src=x> {{.User}} &amp;`;
  const { manager } = await createBoard(markup);
  await submitForm(manager, "Card text", markup, "Post card");
  assert.deepEqual(await manager.locator("h1, article p").allTextContents(), [markup, markup, "Welcome, Carl"]);
  assert.equal(await manager.locator("script:not([src='/assets/live.js']), img").count(), 0);
  await manager.setViewportSize({ width: 390, height: 700 });
  await saveScreenshot(manager, "narrow");
  await manager.getByText("Delete", { exact: true }).first().click();
  await clickAndLoad(manager, "Delete this card");
  assert.deepEqual(await manager.locator("article p").allTextContents(), ["Welcome, Carl"]);
  await manager.goto(firstUrl);
  assert.equal(await manager.getByRole("link", { name: markup }).count(), 1);
});

test("scripts cannot read the cookies, and another origin cannot post with them", async () => {
  const { manager, path } = await createBoard("Launch plan");
  await manager.goto(firstUrl); // A live update can overlap this request, and leave a second token until the next one.
  await manager.reload();
  const cookies = await manager.context().cookies();
  assert.equal(cookies.filter((cookie) => cookie.name.startsWith("board_token_") && cookie.value.length === 100).length, 1);
  assert.ok(cookies.every((cookie) => cookie.httpOnly && cookie.secure && cookie.sameSite === "Lax"));
  const form = `<form method="post" action="${firstUrl + path}/cards"><button name="text" value="forged">Send</button></form>`;
  await manager.goto(await startHttpServer((_, response) => response.setHeader("Content-Type", "text/html").end(form)));
  await clickAndLoad(manager, "Send");
  assert.match(await manager.content(), /cross-origin request detected/);
  await manager.goto(firstUrl + path);
  assert.deepEqual(await manager.locator("article p").allTextContents(), ["Welcome, Carl"]);
});

test("pasted text that is too long is refused whole, and can be corrected", async () => {
  const page = await signIn("ana");
  for (const [label, buttonName, maxLength, selector] of [["Title", "Create board", 80, "h1"], ["Card text", "Post card", 2000, "article p"]] as const) {
    const text = "é".repeat(maxLength + 501);
    await page.getByLabel(label).focus();
    await page.keyboard.insertText(text);
    await clickAndLoad(page, buttonName);
    assert.match(await page.content(), new RegExp(`1 to ${maxLength} characters.* has ${text.length}`));
    assert.equal(await page.getByLabel(label).inputValue(), text);
    await saveScreenshot(page, "draft");
    await submitForm(page, label, text.slice(501), label === "Title" ? "Send again as ana" : buttonName);
    assert.deepEqual(await page.locator(selector).allTextContents(), [text.slice(501)]);
  }
});

test("a form that is sent several times, to either server, applies once", async () => {
  const page = await signIn("dora");
  for (const [label, buttonName] of [["Title", "Create board"], ["Card text", "Post card"]] as const) {
    const [request] = await Promise.all([page.waitForRequest((sent) => sent.method() === "POST"), submitForm(page, label, "Once", buttonName)]);
    const headers = { "Content-Type": "application/x-www-form-urlencoded", Cookie: "board_user=dora" };
    for (const url of [firstUrl, secondUrl]) {
      const response = await fetch(url + new URL(request.url()).pathname, { method: "POST", headers, body: request.postData(), redirect: "manual" });
      assert.equal(response.headers.get("Location"), new URL(page.url()).pathname);
    }
  }
  await page.reload();
  assert.deepEqual(await page.locator("article p").allTextContents(), ["Once"]);
  await submitForm(page, "Card text", "Once", "Post card"); // A new page is a new submission.
  assert.deepEqual(await page.locator("article p").allTextContents(), ["Once", "Once"]);
});

test("a double click deletes one card or member, even if the page reloads between its clicks", async () => {
  const { manager } = await createBoard("Launch plan");
  for (const name of ["dan", "eve"]) {
    await submitForm(manager, "New member", name, "Add");
    await submitForm(manager, "Card text", `Welcome, ${name}`, "Post card");
  }
  for (const rows of [manager.locator("article"), manager.locator("li", { hasText: "Remove" })]) {
    await rows.first().locator("summary").dblclick();
    await rows.first().locator("summary").click();
    await saveScreenshot(manager, "confirmation");
    const box = await rows.first().getByRole("button").boundingBox();
    assert.ok(box);
    const clickButtonPosition = (): Promise<void> => manager.mouse.click(box.x + box.width - 10, box.y + 10);
    await Promise.all([manager.waitForEvent("load"), clickButtonPosition()]);
    assert.equal(await rows.getByRole("button").count(), 0, "one click can delete a row");
    await clickButtonPosition();
    await manager.reload();
    assert.equal(await rows.count(), 2);
  }
});

test("a tab that outlives its sign-in keeps its card, and never posts it as another user", async () => {
  const { manager, path } = await createBoard("Launch plan");
  const otherTab = await manager.context().newPage();
  await otherTab.goto(firstUrl);
  await clickAndLoad(otherTab, "Sign out");
  const text = "\nFrom Ana </textarea>";
  await submitForm(manager, "Card text", text, "Post card");
  assert.match(await manager.content(), /signed out/);
  await submitForm(otherTab, "Name", "carl", "Sign in");
  assert.equal((await manager.reload())?.status(), 409);
  assert.doesNotMatch(await manager.content(), /From Ana/);
  await otherTab.goto(firstUrl + path);
  assert.deepEqual(await otherTab.locator("article p").allTextContents(), ["Welcome, Carl"]);

  await clickAndLoad(otherTab, "Sign out");
  await submitForm(otherTab, "Name", "ana", "Sign in");
  await manager.context().addCookies([{ name: "board_token_other", value: "invalid", url: firstUrl }]); // Fails one request.
  await manager.reload();
  assert.equal(await manager.getByLabel("Card text").inputValue(), text);
  await clickAndLoad(manager, "Send again as ana");
  assert.deepEqual(await manager.locator("article p, article .note").allTextContents(), [text.trim(), "ana", "Welcome, Carl", "ana"]);
});

const getMemberNames = async (page: Page): Promise<string[]> => (await page.locator("li > span").allTextContents()).map((text) => text.replace(/ .*/, ""));

async function removeMember(page: Page, name: string): Promise<void> {
  await page.locator("li", { hasText: name }).locator("summary").click();
  await clickAndLoad(page, `Remove ${name}`);
}

/** Clicks "Remove carl", and after `delayMs` the button of `selector` unless the page is replaced by then. It waits for the next page. */
async function clickDuringRemoval(page: Page, selector: string, delayMs: number): Promise<void> {
  await page.evaluate(`document.body.id = "previous";
    document.querySelector("button[value=carl]").click();
    setTimeout(() => document.querySelector("${selector}").click(), ${delayMs})`);
  await page.locator("body:not(#previous) main").waitFor();
  await page.waitForLoadState();
}

test("a double click removes the member, at any interval", async () => {
  const { manager } = await createBoard("Launch plan");
  for (let delayMs = 0; delayMs < 30; delayMs++) {
    await clickDuringRemoval(manager, "button[value=carl]", delayMs);
    assert.deepEqual(await getMemberNames(manager), ["ana"], `delayMs ${delayMs}: ${await manager.locator("main").innerText()}`);
    await submitForm(manager, "New member", "carl", "Add");
  }
});

test("simultaneous removals from two browsers of one user both commit", async () => {
  const { manager, path } = await createBoard("Launch plan");
  const otherBrowser = await signIn("ana");
  await otherBrowser.goto(secondUrl + path);
  const removals = [[manager, "carl"], [otherBrowser, "dan"]] as const;
  for (let count = 0; count < 10; count++) {
    for (const [page, name] of removals) await submitForm(page, "New member", name, "Add");
    await Promise.all(removals.map(([page, name]) => removeMember(page, name)));
    for (const [page] of removals) assert.deepEqual(await page.getByRole("alert").allTextContents(), []);
    await manager.reload();
    assert.deepEqual(await getMemberNames(manager), ["ana"]);
  }
});

test("after an outage, one Send again or one post completes a removal", async () => {
  const [resent, posted] = [await createBoard("Send again"), await createBoard("Post")];
  const secondTab = await posted.manager.context().newPage();
  await secondTab.goto(secondUrl + posted.path);
  await resent.contractor.goto(secondUrl + resent.path);
  await stopCluster();
  try {
    await Promise.all([resent, posted].map(({ manager }) => removeMember(manager, "carl")));
    await clickAndLoad(resent.manager, "Send again as ana");
    await saveScreenshot(resent.manager, "outage");
    await resent.contractor.getByText("Live updates are interrupted").waitFor();
  } finally {
    await startCluster();
  }
  const outageMessage = await resent.manager.getByRole("alert").innerText();
  await clickAndLoad(resent.manager, "Send again as ana");
  assert.deepEqual(await getMemberNames(resent.manager), ["ana"]);
  assert.match(outageMessage, /service is unavailable/);
  await resent.contractor.getByText("carl was removed from this board").waitFor();
  assert.equal((await posted.contractor.goto(firstUrl + posted.path))?.status(), 200);
  await submitForm(secondTab, "Card text", confidentialText, "Post card");
  assert.equal(await secondTab.locator("article p").first().textContent(), confidentialText);
  assert.equal((await posted.contractor.reload())?.status(), 403);
});

test("a long card does not stretch its row, and a phone has a link to the members", async () => {
  const { manager } = await createBoard("Launch plan");
  await submitForm(manager, "Card text", "line\n".repeat(300), "Post card");
  const [longCard, shortCard] = await Promise.all((await manager.locator("article").all()).map((card) => card.boundingBox()));
  await saveScreenshot(manager, "long-card");
  assert.ok(longCard && shortCard && longCard.height < 400 && shortCard.height < longCard.height / 2);
  await manager.setViewportSize({ width: 390, height: 600 });
  const areMembersInView = (): Promise<boolean> => manager.evaluate("document.querySelector('aside').getBoundingClientRect().top < innerHeight");
  assert.equal(await areMembersInView(), false);
  await manager.getByRole("link", { name: "Go to the members" }).click();
  assert.equal(await areMembersInView(), true);
});

test("cards and members beyond 200 are on further pages, which a change keeps and a removed member cannot read", async () => {
  const { manager, contractor, path } = await createBoard("Large board");
  const names = Array.from({ length: 202 }, (_, index) => `user${String(index).padStart(3, "0")}`);
  for (const name of names) {
    await Promise.all(([["cards", "text"], ["members", "member"]] as const).map(async ([list, field]) => {
      const body = new URLSearchParams({ form_id: randomUUID(), user: "ana", [field]: name });
      const response = await fetch(`${firstUrl + path}/${list}`, { method: "POST", headers: { Cookie: "board_user=ana" }, body, redirect: "manual" });
      assert.equal(response.status, 303);
    }));
  }
  const getCards = (): Promise<string[]> => manager.locator("article p").allTextContents();
  const getMembers = (): Promise<string[]> => getMemberNames(manager);
  await manager.reload();
  assert.deepEqual([await getCards(), await getMembers()], [names.slice(2).reverse(), ["ana", "carl", ...names.slice(0, 198)]]);

  await contractor.goto(secondUrl + path);
  const olderCardsLink = manager.getByRole("link", { name: "Older cards" });
  const olderCardsPath = await olderCardsLink.getAttribute("href");
  await submitForm(contractor, "Card text", "Posted between two pages", "Post card");
  await manager.getByText("Posted between two pages").waitFor();
  await clickAndLoad(manager, "Older cards", "link");
  assert.deepEqual(await getCards(), ["user002", "user001", "user000", "Welcome, Carl"]);
  await manager.goto(firstUrl + olderCardsPath);
  await clickAndLoad(manager, "Next members", "link");
  assert.deepEqual([await getCards(), await getMembers()], [["user001", "user000", "Welcome, Carl"], names.slice(198)]);
  assert.deepEqual(await manager.locator("nav a").allTextContents(), ["Newest cards", "First members"]);
  await saveScreenshot(manager, "last-page");

  await manager.getByText("Delete", { exact: true }).first().click();
  await clickAndLoad(manager, "Delete this card");
  await manager.getByText("Remove", { exact: true }).first().click();
  await clickAndLoad(manager, "Remove user198");
  assert.deepEqual([await getCards(), await getMembers()], [["user000", "Welcome, Carl"], names.slice(199)]);
  const lastPageUrl = manager.url();
  assert.equal((await contractor.goto(lastPageUrl))?.status(), 200);
  await submitForm(manager, "Card text", "Posted from the last page", "Post card");
  assert.deepEqual([(await getCards())[0], await getMembers()], ["Posted from the last page", names.slice(199)]);

  await clickAndLoad(manager, "First members", "link");
  await manager.locator("li", { hasText: "carl" }).locator("summary").click();
  await clickAndLoad(manager, "Remove carl");
  assert.equal((await contractor.goto(lastPageUrl))?.status(), 403);
});

test("a direct link is kept through sign-in, but never leads to another site", async () => {
  const { contractor, path } = await createBoard("Linked board");
  const link = `${firstUrl + path}?after_member=ana`;
  const otherUrl = await startHttpServer((_, response) => response.end("other site"));
  for (const returnPath of [undefined, otherUrl, otherUrl.replace("http:", ""), otherUrl.replace("http://", "/\\")]) {
    await clickAndLoad(contractor, "Sign out");
    await contractor.goto(link);
    if (returnPath !== undefined) await contractor.locator("[name=return_path]").evaluate((input, value) => input.setAttribute("value", value), returnPath);
    await submitForm(contractor, "Name", "Carl", "Sign in");
    const expected = returnPath === undefined ? [link, "Linked board"] : [`${firstUrl}/`, "Your boards"];
    assert.deepEqual([contractor.url(), await contractor.locator("h1").textContent()], expected);
  }
});

test("each input states its rule before anything is submitted", async () => {
  const { manager } = await createBoard("Launch plan");
  const assertDescription = async (label: string, expected: RegExp): Promise<void> => {
    const description = manager.locator(`#${await manager.getByLabel(label, { exact: true }).getAttribute("aria-describedby")}`);
    assert.ok(await description.isVisible());
    assert.match(await description.innerText(), expected);
  };
  const nameRule = /1 to 32 letters \(a-z\), digits, hyphens or underscores/;
  await assertDescription("Card text", /2000 characters.* 200 cards.* 200 members/);
  await assertDescription("New member", nameRule);
  await manager.goto(firstUrl);
  await assertDescription("Title", /80 characters.* 200 boards/);
  await clickAndLoad(manager, "Sign out");
  await assertDescription("Name", nameRule);
});

/** Goes back one entry in the history. A page from the back/forward cache has no load event, so this polls. */
async function goBack(page: Page): Promise<void> {
  const getIndex = (): Promise<unknown> => page.evaluate("document.readyState === 'complete' && navigation.currentEntry.index").catch(() => false);
  const expectedIndex = Number(await getIndex()) - 1;
  await page.evaluate("setTimeout(() => history.back())");
  while ((await getIndex()) !== expectedIndex) await page.waitForTimeout(20);
  await page.evaluate("new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))"); // The browser restores the inputs in a task.
}

const getTextAndInputs = (page: Page): Promise<string> =>
  page.evaluate("document.body.innerText + [...document.querySelectorAll('input, textarea')].map((input) => input.value)");

for (const [cacheState, userBrowser] of [["off", browser], ["on", cachingBrowser]] as const) {
  test(`Back does not offer a saved form again, with the back/forward cache ${cacheState}`, { timeout: 120_000 }, async () => {
    const page = await signIn(`fay-${cacheState}`, userBrowser);
    for (const [label, buttonName] of [["Title", "Create board"], ["Card text", "Post card"]] as const) {
      await submitForm(page, label, "Once", buttonName);
      await goBack(page);
      assert.equal(await page.getByLabel(label).inputValue(), "");
      await submitForm(page, label, "Other", buttonName);
    }
  });

  test(`Back shows the next user of a tab no text of the previous one, with the back/forward cache ${cacheState}`, { timeout: 120_000 }, async () => {
    const page = await signIn("gus", userBrowser);
    await submitForm(page, "Title", confidentialText, "Create board");
    await submitForm(page, "Card text", confidentialText, "Post card");
    await clickAndLoad(page, "Sign out");
    await submitForm(page, "Name", "hal", "Sign in");
    for (let count = 0; count < 4; count++) {
      await goBack(page);
      assert.ok(!(await getTextAndInputs(page)).includes(confidentialText), page.url());
    }
  });

  test(`a reloaded error page shows its draft to no other user, with the back/forward cache ${cacheState}`, { timeout: 120_000 }, async () => {
    const page = await signIn("gus", userBrowser);
    await submitForm(page, "Title", confidentialText.repeat(3), "Create board");
    const otherTab = await page.context().newPage();
    await otherTab.goto(firstUrl);
    await clickAndLoad(otherTab, "Sign out");
    await submitForm(otherTab, "Name", "hal", "Sign in");
    assert.equal((await page.reload())?.status(), 409);
    assert.ok(!(await getTextAndInputs(page)).includes(confidentialText));
  });
}

const getCardTexts = (page: Page): Promise<string[]> => page.locator("article p").allTextContents();
const getCardDraft = (page: Page): Promise<string> => page.getByLabel("Card text", { exact: true }).inputValue();

async function openTab(page: Page, url: string): Promise<Page> {
  const tab = await page.context().newPage();
  await tab.goto(url);
  return tab;
}

// Every page of a headless browser is visible.
async function setHidden(page: Page, isHidden: boolean): Promise<void> {
  await page.evaluate(`Object.defineProperty(document, "hidden", { value: ${isHidden}, configurable: true }); document.dispatchEvent(new Event("visibilitychange"))`);
}

for (const isHidden of [true, false]) {
  test(`live updates: a sign-out clears an unchanged ${isHidden ? "hidden" : "visible"} board, and a sign-in restores it`, async () => {
    const { manager, path } = await createBoard("Launch plan");
    await setHidden(manager, isHidden);
    const otherTab = await openTab(manager, secondUrl + path);
    await clickAndLoad(otherTab, "Sign out");
    await setHidden(manager, false);
    await manager.getByText("ana has signed out").waitFor();
    assert.doesNotMatch(await manager.content(), /Launch plan|Welcome, Carl|carl/);
    await submitForm(otherTab, "Name", "ana", "Sign in");
    await manager.getByText("Welcome, Carl").waitFor();
    assert.deepEqual(await manager.locator("h1, [role=status]").allTextContents(), ["Launch plan", ""]);
  });
}

test("live updates: the sign-in of a user who is no member is not reported as a removal", async () => {
  const { manager, contractor, path } = await createBoard("Launch plan");
  await contractor.route("**/user", (route) => route.fulfill({ body: "carl" })); // The load of the board is then the first to see the new user.
  await Promise.all([contractor.waitForResponse((response) => response.request().resourceType() === "eventsource"), contractor.goto(secondUrl + path)]);
  await contractor.context().addCookies([{ name: "board_user", value: "eve", url: firstUrl }]);
  await submitForm(manager, "Card text", confidentialText, "Post card");
  assert.match(await contractor.getByText("Live updates have stopped").innerText(), /carl has signed out/);
  assert.deepEqual(await getCardTexts(contractor), []);
});

test("live updates: a member who is added back gets the board again", async () => {
  const { manager, contractor, path } = await createBoard("Launch plan");
  await contractor.goto(secondUrl + path);
  await removeMember(manager, "carl");
  await contractor.getByText("carl was removed from this board").waitFor();
  await submitForm(manager, "New member", "carl", "Add");
  await contractor.getByText("Welcome, Carl").waitFor();
  assert.equal(await contractor.locator("[role=status]").textContent(), "");
  await submitForm(manager, "Card text", "Second", "Post card");
  await contractor.getByText("Second").waitFor();
});

test("live updates: eight visible windows on one server load, post and update", async () => {
  const { manager, path } = await createBoard("Launch plan");
  const windows = [manager];
  while (windows.length < 8) windows.push(await openTab(manager, firstUrl + path));
  await submitForm(manager, "Card text", "Second", "Post card");
  for (const page of windows) await page.getByText("Second").waitFor();
});

test("draft: other forms keep it, for its board and user only, until it is posted", async () => {
  const { manager, path } = await createBoard("Launch plan");
  const text = "\n</textarea><img src=x> Half a thought";
  await manager.getByLabel("Card text").fill(text);
  await submitForm(manager, "New member", "dan", "Add");
  assert.equal(await getCardDraft(manager), text);
  await removeMember(manager, "dan");
  await manager.getByText("Delete", { exact: true }).click();
  await clickAndLoad(manager, "Delete this card");
  assert.deepEqual([await getCardDraft(manager), await manager.locator("img").count()], [text, 0]);
  await manager.goto(firstUrl);
  await submitForm(manager, "Title", "Other", "Create board");
  assert.equal(await getCardDraft(manager), "");
  for (const [name, expected] of [["carl", ""], ["ana", text]] as const) {
    await clickAndLoad(manager, "Sign out");
    await submitForm(manager, "Name", name, "Sign in");
    await manager.goto(firstUrl + path);
    assert.equal(await getCardDraft(manager), expected);
  }
  await clickAndLoad(manager, "Post card");
  assert.deepEqual([await getCardDraft(manager), await getCardTexts(manager)], ["", [text.trim()]]);
});

test("draft: a reload of the page that refused a long card keeps its correction", async () => {
  const { manager } = await createBoard("Launch plan");
  await submitForm(manager, "Card text", "x".repeat(2001), "Post card");
  await manager.getByLabel("Card text").fill("Shorter");
  await manager.reload();
  assert.equal(await getCardDraft(manager), "Shorter");
  await clickAndLoad(manager, "Post card");
  assert.deepEqual([await getCardDraft(manager), await getCardTexts(manager)], ["", ["Shorter", "Welcome, Carl"]]);
});

for (const isSaved of [false, true]) {
  test(`draft: Back from an error page restores it, and it applies once if the post was ${isSaved ? "saved" : "not saved"}`, async () => {
    const { manager } = await createBoard("Launch plan");
    await manager.route("**/cards", async (route) => {
      const headers = { "Content-Type": "application/x-www-form-urlencoded", Cookie: "board_user=ana" };
      if (isSaved) await fetch(route.request().url(), { method: "POST", headers, body: route.request().postData(), redirect: "manual" });
      await route.fulfill({ status: 503, contentType: "text/html", body: "Unavailable" });
    }, { times: 1 });
    await submitForm(manager, "Card text", "Once", "Post card");
    await goBack(manager);
    assert.equal(await getCardDraft(manager), "Once");
    await clickAndLoad(manager, "Post card");
    assert.deepEqual([await getCardDraft(manager), await getCardTexts(manager)], ["", ["Once", "Welcome, Carl"]]);
  });
}

test("pages with the longest names fit a phone", async () => {
  const page = await signIn("w".repeat(32));
  await page.setViewportSize({ width: 320, height: 700 });
  const countOverflowingElements = (): Promise<number> => page.evaluate(
    "[...document.querySelectorAll('body *')].map((element) => element.getBoundingClientRect()).filter((box) => box.left < 0 || box.right > innerWidth).length");
  await submitForm(page, "Title", "Launch plan", "Create board");
  await submitForm(page, "New member", "m".repeat(32), "Add");
  await page.getByText("Remove", { exact: true }).click();
  await saveScreenshot(page, "long-names");
  assert.equal(await countOverflowingElements(), 0);
  await submitForm(page, "Card text", "\u200b", "Post card");
  await saveScreenshot(page, "long-names-error");
  assert.equal(await countOverflowingElements(), 0);
});

// This test stops the cluster, so it is the last.
test("a cluster stop between a commit and its redirect does not deny the change", async () => {
  const { manager } = await createBoard("Launch plan");
  await manager.route("**/cards", async (route) => {
    const response = await route.fetch({ maxRedirects: 0, headers: await route.request().allHeaders() });
    assert.equal(response.status(), 303);
    await stopCluster();
    await route.fulfill({ response });
  });
  manager.setDefaultTimeout(120_000);
  await submitForm(manager, "Card text", "Saved", "Post card");
  assert.equal(await manager.getByRole("alert").innerText(), "The service is unavailable. This page could not be loaded. Reload it to see the current state.");
});
