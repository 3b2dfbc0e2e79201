// The timed script that both systems play: small and middling manuscripts with one to five writers, who type single
// keystrokes at 80,000 edits a second for each 30,000 laptops. Its sizes and its mix of edits are those of the standard
// load in bench/load.md. It leaves out the full-size manuscripts and the crowds, which cost Yjs far more than Stet.
const editsPerLaptop = 80_000 / 30_000;
const words = "the of light and rays which in a by that colours is be to glass as from prism are or it refracted red".split(" ");

export function workload(rate, seconds, seed) {
  const random = () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32;
  const below = (n) => Math.floor(random() * n);
  const prose = (n) => {
    let text = "";
    while (text.length < n) text += `${words[below(words.length)]} `;
    return text.slice(0, n);
  };
  const mark = (size) => {
    const step = { op: "mark", at: below(size), len: 3 + below(40), type: "italic" };
    const p = below(100);
    if (p < 25) return { ...step, type: "bold" };
    if (p < 35) return { ...step, type: "link", value: `https://example.org/${below(1e5)}` };
    if (p < 45) return { ...step, type: "comment", value: `c${below(1e6)}` };
    return p < 60 ? { ...step, op: "unmark" } : step;
  };

  const [stage, opens, typed, writers] = [[], [], [], []];
  for (let i = 0; writers.length < rate / editsPerLaptop; i++) {
    const manuscript = { doc: `m${i}`, size: Math.floor(500 * 100 ** random()), writers: [] };
    const author = { doc: manuscript.doc, by: `m${i}-0`, t: -1 };
    stage.push({ ...author, op: "insert", at: 0, text: prose(manuscript.size) });
    for (let n = Math.floor(manuscript.size / 1000); n > 0; n--) stage.push({ ...author, ...mark(manuscript.size) });
    for (let n = below(5); n >= 0; n--) manuscript.writers.push({ manuscript, by: `m${i}-${n}`, at: 0, ahead: "" });
    for (const { by } of manuscript.writers) opens.push({ op: "online", doc: manuscript.doc, by, t: 0 });
    writers.push(...manuscript.writers);
  }

  const next = (w) => {
    const { size } = w.manuscript;
    if (w.ahead === "") Object.assign(w, { ahead: prose(10 + below(150)), at: below(size + 1) });
    const p = below(1000);
    if (p < 2) return { op: "insert", at: w.at, text: prose(20 + below(400)) };
    if (p < 17) return mark(size);
    if (p < 20) return { op: "delete", at: below(size), len: 5 + below(150) };
    if (p >= 880 && w.at > 0) return { op: "delete", at: w.at - 1, len: 1 };
    const text = w.ahead[0];
    w.ahead = w.ahead.slice(1);
    return { op: "insert", at: w.at, text };
  };
  for (let t = 1; t < 1000 * seconds; t -= (1000 * Math.log(1 - random())) / rate) {
    const w = writers[below(writers.length)];
    const { manuscript } = w;
    const step = next(w);
    const grows = step.op === "insert" ? step.text.length : step.op === "delete" ? -Math.min(step.len, manuscript.size - step.at) : 0;
    manuscript.size += grows;
    for (const other of manuscript.writers) if (other.at > step.at || (other === w && other.at === step.at)) other.at = Math.max(step.at, other.at + grows);
    typed.push({ ...step, doc: manuscript.doc, by: w.by, t: Math.round(100 * t) / 100 });
  }
  return [...stage, ...opens, ...typed].map((step) => `${JSON.stringify(step)}\n`).join("");
}
