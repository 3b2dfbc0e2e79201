// No laptop need hold what an import or a restore has written, so its maker is told if the server's archive lacks it.

import { X } from "lucide";
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { onNotArchived } from "../../src/keys.js";
import { Tool } from "../ui.js";

export function ArchiveBanner(): JSX.Element | null {
  const [shows, setShows] = useState(false);
  useEffect(() => onNotArchived(() => setShows(true)), []);
  if (!shows) return null;
  return (
    <div class="notice" role="alert">
      <p>
        <b>That is saved, but the server’s archive does not have it yet.</b> Losing the server now could undo it, so
        keep any file that you have imported, and tell the server’s operator.
      </p>
      <Tool icon={X} label="Dismiss the warning about the archive" onClick={() => setShows(false)} />
    </div>
  );
}
