// The operator's page: it signs in, and keeps asking the HTTP API. It changes nothing in the cluster.
// It is plain JavaScript, so that a binary built without Node has it too.

import * as views from "./views.js";

const element = (id) => document.getElementById(id);
const tokenKey = "stet-operator-token";

// In milliseconds. During a recovery the service reads every manuscript's ledger to answer, so that is asked less often.
// Measuring the pins can cost more still, so the page rests for many times as long as that took.
const clusterEvery = 3_000;
const recoveryEvery = 60_000;
const pinsEvery = 10_000;
const pinsRest = 10;
const clusterPatience = 15_000;

/** Ends all requests and polling, at sign-out. */
let session = new AbortController();

async function get(path, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` };
  const response = await fetch(`../v1/${path}`, { headers, signal });
  const body = await response.json().catch(() => ({ error: `the answer was HTTP ${response.status}, and not JSON` }));
  signal.throwIfAborted();
  if (response.status === 401 || response.status === 403) signOut(body.error);
  if (!response.ok || body.error) throw new Error(body.error);
  return body;
}

function show(section, ...content) {
  const place = element(section).querySelector(".content");
  place.className = "content";
  place.replaceChildren(...content);
}

async function loadCluster(signal) {
  try {
    const cluster = await get("cluster", AbortSignal.any([signal, AbortSignal.timeout(clusterPatience)]));
    element("health").replaceChildren(views.health(cluster));
    element("updated").textContent = `Updated at ${new Date().toLocaleTimeString()}`;
    show("figures", ...views.figures(cluster));
    show("troubles", ...views.troubles(cluster));
    show("nodes", ...views.nodes(cluster));
    show("servers", ...views.servers(cluster));
    show("stored", ...views.stored(cluster));
    document.body.classList.remove("stale");
  } catch (error) {
    if (signal.aborted) return;
    element("health").replaceChildren(views.badge("bad", `No answer from this server: ${error.message}`));
    document.body.classList.add("stale");
  }
}

/** Fills a section from one request, and reports whether that worked. */
async function load(section, path, view, signal) {
  try {
    show(section, ...view(await get(path, signal)));
    return true;
  } catch (error) {
    if (!signal.aborted) show(section, views.problem(error.message));
    return false;
  }
}

/** Returns how long to wait before the next measurement. */
async function loadPins(signal) {
  const began = performance.now();
  element("measure").disabled = true;
  await load("pins", "pins?limit=10&by_cut=true", views.pins, signal);
  element("measure").disabled = false;
  return Math.max(pinsEvery, pinsRest * (performance.now() - began));
}

/** Repeats a step, which returns how long to wait after it. A tab that nobody can see asks nothing. */
async function poll(signal, step) {
  while (!signal.aborted) {
    const pause = document.hidden ? 500 : await step();
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

function showSignedIn(signedIn) {
  element("sign-in").hidden = signedIn;
  element("sign-out").hidden = !signedIn;
  document.querySelector("main").hidden = !signedIn;
}

function signIn(token) {
  session.abort();
  session = new AbortController();
  const { signal } = session;
  sessionStorage.setItem(tokenKey, token);
  showSignedIn(true);
  void poll(signal, async () => {
    await loadCluster(signal);
    return clusterEvery;
  });
  void poll(signal, async () => {
    const worked = await load("recovery", "recovery", views.recovery, signal);
    return worked ? recoveryEvery : clusterEvery;
  });
  void poll(signal, () => loadPins(signal));
}

function signOut(reason = "") {
  session.abort();
  sessionStorage.removeItem(tokenKey);
  for (const place of document.querySelectorAll(".content, #health, #updated")) place.replaceChildren();
  element("refusal").textContent = reason;
  showSignedIn(false);
  element("token").focus();
}

element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(element("token").value.trim());
  element("token").value = "";
});
element("sign-out").addEventListener("click", () => signOut());
element("measure").addEventListener("click", () => loadPins(session.signal));

const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem(tokenKey);
history.replaceState(null, "", location.pathname); // a link's token should not stay in the address bar
if (token) signIn(token);
else signOut();
