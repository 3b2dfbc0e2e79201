// Turns the API's answers into elements. Anybody who may write can choose the names of manuscripts and laptops, so
// they only ever become text nodes.

function tag(name, className, ...children) {
  const element = document.createElement(name);
  element.className = className;
  element.append(...children);
  return element;
}

export const badge = (tone, text) => tag("span", `badge ${tone}`, text);
export const problem = (text) => tag("p", "problem", text);
const hint = (text) => tag("p", "hint", text);

const sum = (list, value) => list.reduce((total, item) => total + value(item), 0);
const number = (n) => n.toLocaleString("en");
const counted = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;
const date = (time) => new Date(time).toLocaleString("en", { dateStyle: "medium", timeStyle: "short" });

function bytes(n) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${(n / 1000 ** power).toFixed(power === 0 ? 0 : 1)} ${units[power]}`;
}

function ago(time) {
  const minutes = Math.floor((Date.now() - new Date(time)) / 60_000);
  if (minutes < 1) return "just now";
  if (minutes < 120) return `${counted(minutes, "minute")} ago`;
  if (minutes < 48 * 60) return `${counted(Math.floor(minutes / 60), "hour")} ago`;
  return `${counted(Math.floor(minutes / (24 * 60)), "day")} ago`;
}

function meter(value, max, label) {
  return Object.assign(tag("meter", ""), { max: Math.max(1, max), value, ariaLabel: label });
}

/** Each column is [heading, what an item shows there, an optional class]. */
function table(items, ...columns) {
  const headings = columns.map(([heading, , className = ""]) => tag("th", className, heading));
  const cells = (item) => columns.map(([, value, className = ""]) => tag("td", className, value(item)));
  const rows = items.map((item) => tag("tr", "", ...cells(item)));
  return tag("table", "", tag("thead", "", tag("tr", "", ...headings)), tag("tbody", "", ...rows));
}

const storedIn = (cluster, kind) => cluster.store.stored_bytes[kind];
const storedKinds = { manuscripts: "Manuscripts", versions: "Versions", images: "Images", logs: "Recent edits" };
const storedInAll = (cluster) => sum(Object.keys(storedKinds), (kind) => storedIn(cluster, kind));

export function health({ problems, loss }) {
  if (problems.length > 0) return badge("bad", problems[0].text);
  return loss ? badge("warn", "Recovering from a loss") : badge("good", "Healthy");
}

export function figures(cluster) {
  const figure = (label, value, note) =>
    tag("div", "card figure", tag("span", "hint", label), tag("strong", "", value), tag("span", "hint", note));
  const { edits_per_second, commit_ms, backlog_bytes } = cluster.saving;
  const laptops = sum(cluster.servers, (server) => server.laptops);
  const onNodes = sum(cluster.store.nodes, (node) => node.bytes);
  return [
    figure("Laptops connected", number(laptops), `to ${counted(cluster.servers.length, "server")}`),
    figure("Edits a second", number(edits_per_second), `${bytes(backlog_bytes)} waiting`),
    figure("Time to save", commit_ms ? `${commit_ms.toFixed(1)} ms` : "–", "mean, on the slowest node"),
    figure("Stored", bytes(storedInAll(cluster)), `${bytes(onNodes)} with replicas`),
  ];
}

export function troubles({ problems, loss, stuck, limited }) {
  const tables = problems.slice(1).map(({ text }) => problem(text));
  if (loss) tables.push(problem(`Saved edits may have been lost, as was noticed on ${date(loss.noticed)}.`));
  if (loss?.waiting.length > 0)
    tables.push(
      table(
        loss.waiting,
        ["Manuscript whose edits wait", (m) => m.name],
        ["Laptops away", (m) => number(m.laptops), "number"],
      ),
    );
  if (stuck.length > 0) tables.push(table(stuck, ["Stuck manuscript", (m) => m.name], ["Why", (m) => m.reason]));
  if (limited.length > 0)
    tables.push(table(limited, ["Subject that met a limit", (e) => e.subject], ["Limit", (e) => `--limit-${e.limit}`]));
  return tables;
}

function stateOf(node) {
  if (node.removed) return badge("warn", "Being removed");
  if (node.error) return badge("bad", `Not ready: ${node.error}`);
  if (node.warning) return badge("warn", `Ready, but ${node.warning}`);
  return node.replicas === node.share ? badge("good", "Ready") : badge("warn", "Moving replicas");
}

function archive(state) {
  if (!state) return hint("There is no archive, so only backups and laptops would outlast these disks.");
  const lag = `The archive at ${state.location} is ${state.lag_seconds.toFixed(1)} s behind.`;
  return state.error ? problem(`${lag} It is failing: ${state.error}`) : hint(lag);
}

export function nodes(cluster) {
  // A node that does not answer has no figures, which is not the same as zeros.
  const ifKnown = (value) => (node) => (node.error && node.replicas === 0 ? "–" : value(node));
  return [
    ...(cluster.store.error ? [problem(`A read failed: ${cluster.store.error}`)] : [archive(cluster.archive)]),
    table(
      cluster.store.nodes,
      ["Node", (node) => (node.zone ? `${node.address} (${node.zone})` : node.address)],
      ["State", stateOf],
      ["Lag", ifKnown((node) => counted(node.behind, "entry", "entries")), "number"],
      ["Partitions led", ifKnown((node) => number(node.leads)), "number optional"],
      ["Replicas", ifKnown((node) => `${node.replicas} of ${node.share}`), "number optional"],
      ["Stored", ifKnown((node) => bytes(node.bytes)), "number"],
    ),
  ];
}

export function servers(cluster) {
  return [
    table(
      cluster.servers,
      ["Server", (server) => server.address],
      [
        "State",
        (server) =>
          server.error ? badge("bad", server.error) : server.draining ? badge("warn", "Draining") : badge("good", "Up"),
      ],
      ["Laptops", (server) => number(server.laptops), "number"],
    ),
    hint("A server that is down is not listed."),
  ];
}

export function stored(cluster) {
  return [
    table(
      Object.keys(storedKinds),
      ["Kind", (kind) => storedKinds[kind]],
      [
        "Share",
        (kind) => meter(storedIn(cluster, kind), storedInAll(cluster), "Share of all that is stored"),
        "optional",
      ],
      ["Size", (kind) => bytes(storedIn(cluster, kind)), "number"],
    ),
  ];
}

/** Laptops that hold one cut keep the same history, so it goes only when the last of them does. */
function costOf(pin, { pins }) {
  if (pin.cut_bytes === undefined) return "not measured";
  const others = pins.filter((other) => other.cut === pin.cut).length - 1;
  return others > 0 ? `${bytes(pin.cut_bytes)}, with ${counted(others, "other")}` : bytes(pin.cut_bytes);
}

function pinnedManuscript(m) {
  return tag(
    "div",
    "pinned",
    tag("h3", "", m.name),
    tag(
      "p",
      "",
      meter(m.pin_bytes, m.snapshot_bytes, "Share of its snapshot"),
      ` Pins cost ${bytes(m.pin_bytes)} of its ${bytes(m.snapshot_bytes)}.`,
    ),
    table(
      m.pins,
      ["Laptop", (pin) => pin.name],
      ["Id", (pin) => tag("code", "", pin.laptop)],
      ["Last opened it", (pin) => (pin.connected ? "connected now" : date(pin.since)), "optional"],
      ["Its cut costs", (pin) => costOf(pin, m), "number"],
    ),
  );
}

const awayOf = ({ away, away_since }) =>
  away ? `${counted(away, "pin")}, the oldest seen ${ago(away_since)}` : "none";

export function pins({ manuscripts, unmeasured, unexamined, pinned, holders, unlisted_holders }) {
  const parts = manuscripts.map(pinnedManuscript);
  if (pinned > manuscripts.length)
    parts.push(hint(`These are ${number(manuscripts.length)} of the ${counted(pinned, "manuscript")} with old cuts.`));
  if (unmeasured > 0)
    parts.push(hint(`Not measured: ${counted(unmeasured, "smaller or stuck manuscript")} with pins.`));
  if (unexamined > 0) parts.push(hint(`Not examined: ${counted(unexamined, "small manuscript")}.`));
  if (parts.length === 0) parts.push(tag("p", "", "No laptop holds an old cut."));
  if (holders.length > 0)
    parts.push(
      tag("h3", "", "Who holds pins, the longest silent first"),
      table(
        holders,
        ["Laptops called", (holder) => holder.name],
        ["Last seen anywhere", (holder) => (holder.connected ? "connected now" : ago(holder.last_seen))],
        ["Not connected", awayOf],
        ["Manuscripts", (holder) => number(holder.manuscripts), "number"],
        ["With an old cut", (holder) => number(holder.behind), "number"],
      ),
    );
  if (unlisted_holders > 0) parts.push(hint(`Not listed: ${counted(unlisted_holders, "name")} seen since.`));
  return [...parts, hint(`Measured at ${new Date().toLocaleTimeString()}.`)];
}

const mostAwayShown = 20;

export function recovery(state) {
  const backup = state.newest_backup
    ? `The newest backup was made ${ago(state.newest_backup)}, on ${date(state.newest_backup)}.`
    : badge("warn", "No backup holds pins, so recovery after a restore may not be exact.");
  if (!state.open) return [tag("p", "", backup, " No recovery is under way.")];

  const away = state.laptops_away;
  const parts = [
    tag("p", "", badge("warn", `In recovery since ${date(state.began)}, until ${date(state.until)}`)),
    tag(
      "p",
      "",
      `${counted(state.manuscripts, "manuscript")} in recovery: ${number(state.adopted)} adopted from a laptop, `,
      `${number(state.waiting)} waiting for one. Laptops: ${number(state.laptops_back)} back, `,
      `${number(away.length)} not yet back.`,
    ),
  ];
  if (away.length > 0) {
    parts.push(
      table(
        away.slice(0, mostAwayShown),
        ["Not yet back", (laptop) => laptop.name],
        ["Last seen", (laptop) => ago(laptop.last_seen)],
        ["Such as", (laptop) => laptop.example, "optional"],
        ["Ids there", (laptop) => tag("code", "", laptop.ids.join(" ")), "optional"],
        ["Manuscripts", (laptop) => number(laptop.manuscripts), "number"],
      ),
    );
  }
  const command = (text) => tag("code", "", text);
  parts.push(
    tag(
      "p",
      "hint",
      ...(away.length > mostAwayShown ? [command("stet recovery --json"), " lists the rest. "] : []),
      "Nothing is cut meanwhile. When all who matter are back, run ",
      command("stet recovery --end"),
      " and make a new backup.",
    ),
  );
  return parts;
}
