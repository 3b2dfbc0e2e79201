import { useEffect, useState } from "preact/hooks";
import type { Manuscript, Stet, Storage } from "../../src/browser.js";
import { levelOn } from "../../src/token.js";
import { api, linkTo, pathOf, type Account } from "../access/account.js";
import { forgetFallbacks } from "./fallbacks.js";
import { commentsOf } from "../../src/threads.js";
import { ago, Avatar, bytes, Panel, plural } from "../ui.js";

interface Props {
  stet: Stet;
  account: Account;
  doc: Manuscript;
  notes: Manuscript;
  onClose(): void;
}

export function StoragePanel({ stet, account, doc, notes, onClose }: Props) {
  const remove = async () => {
    await Promise.all([doc.close(), notes.close()]);
    location.hash = linkTo(account);
    await Promise.all([stet.leave(doc.name), stet.leave(commentsOf(doc.name))])
      .then(() => forgetFallbacks(stet, account.subject, doc.name))
      .catch((error) => alert(error.message));
  };
  const [storage, setStorage] = useState<Storage>();
  const [problem, setProblem] = useState("");
  useEffect(() => {
    const refresh = () => void doc.storage().then(setStorage, (error) => setProblem(error.message));
    const timer = setInterval(refresh, 1000);
    refresh();
    return () => clearInterval(timer);
  }, [doc]);
  const [kept, setKept] = useState<{ versions: number; version_bytes: number }>();
  useEffect(() => {
    api(account, "GET", pathOf(doc.name))
      .then((response) => response.json())
      .then(setKept, () => {}); // offline
  }, [storage?.samples.length, storage?.cut]);
  const cut = () =>
    api(account, "POST", pathOf(doc.name, "/cut"))
      .then(
        () => "",
        (error) => error.message,
      )
      .then(setProblem);
  const last = storage?.samples.at(-1);
  return (
    <Panel title="Storage" onClose={onClose}>
      {last ? (
        <>
          <dl class="figures">
            <div class="stored">
              <dt>Stored</dt>
              <dd>{bytes(last.stored)}</dd>
            </div>
            <div class="uncompacted">
              <dt>Whole history</dt>
              <dd>{bytes(last.uncompacted)}</dd>
            </div>
          </dl>
          <Plot samples={storage!.samples} />
          <p class="hint">
            At a <i>cut</i> the server discards deleted text for good. Each dot is one; there{" "}
            {storage!.cut === 1 ? "has" : "have"} been {plural(storage!.cut, "cut")}, the last {ago(last.time * 1000)}.
          </p>
        </>
      ) : (
        <p class="hint">
          No <i>cut</i> has been taken yet. At a cut the server discards deleted text for good, and this panel plots
          what that saves.
        </p>
      )}
      {!!kept?.versions && (
        <p class="hint">
          Besides that, {plural(kept.versions, "version")} {kept.versions === 1 ? "takes" : "take"}{" "}
          {bytes(kept.version_bytes)}. Deleted text stays on the server while a version has it.
        </p>
      )}
      {levelOn(account, doc.name) === "admin" && <button onClick={cut}>Cut now</button>}
      {problem && <p class="problem">{problem}</p>}
      <h3>Pins</h3>
      <p class="hint">
        Each laptop that can edit pins the last cut that it saw, so its offline edits merge exactly, however late.
      </p>
      <ul class="pins">
        {storage?.pins.map((pin) => (
          <li key={pin.id}>
            <Avatar name={pin.name} />
            <span>
              {pin.name || "Unnamed"} {pin.mine && <small>this laptop</small>}
            </span>
            <small class={pin.cut < storage.cut ? "behind" : ""} title={new Date(pin.since * 1000).toLocaleString()}>
              cut {pin.cut} · pinned {ago(pin.since * 1000)}
            </small>
          </li>
        ))}
      </ul>
      <footer>
        <button
          disabled={doc.status.waiting > 0}
          title="Releases this laptop’s pin. The server keeps the manuscript."
          onClick={remove}
        >
          Remove from this laptop
        </button>
      </footer>
    </Panel>
  );
}

/** Bytes against time. */
function Plot({ samples }: { samples: Storage["samples"] }) {
  const [left, right, top, bottom] = [50, 322, 8, 150];
  const most = Math.max(...samples.flatMap((s) => [s.stored, s.uncompacted]), 1);
  const power = 10 ** Math.floor(Math.log10(most));
  const ceiling = power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= most)!;
  const [first, last] = [samples[0].time, samples.at(-1)!.time];
  const x = (time: number) =>
    last > first ? left + 6 + ((right - left - 6) * (time - first)) / (last - first) : right;
  const y = (n: number) => bottom - ((bottom - top) * n) / ceiling;
  const line = (key: "stored" | "uncompacted") => samples.map((s) => `${x(s.time)},${y(s[key])}`).join(" ");
  const label = (time: number) =>
    new Date(time * 1000).toLocaleString(
      [],
      last - first < 86_400 ? { timeStyle: last - first < 600 ? "medium" : "short" } : { dateStyle: "medium" },
    );
  return (
    <svg class="plot" viewBox="0 0 328 174" role="img" aria-label="Bytes stored at each cut, against the whole history">
      {[0, ceiling / 2, ceiling].map((n) => (
        <>
          <line x1={left} x2={right} y1={y(n)} y2={y(n)} />
          <text x={left - 6} y={y(n) + 4} text-anchor="end">
            {n ? bytes(n) : 0}
          </text>
        </>
      ))}
      {(["uncompacted", "stored"] as const).map((key) => (
        <g class={key}>
          <polyline points={line(key)} />
          {samples.map((s) => (
            <circle cx={x(s.time)} cy={y(s[key])} r={2.5}>
              <title>{`${label(s.time)}: ${bytes(s[key])}`}</title>
            </circle>
          ))}
        </g>
      ))}
      <text x={left} y={bottom + 18}>
        {last > first && label(first)}
      </text>
      <text x={right} y={bottom + 18} text-anchor="end">
        {label(last)}
      </text>
    </svg>
  );
}
