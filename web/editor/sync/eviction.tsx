// A browser may clear a site's storage by itself, unless it has promised not to. Edits that are only there would go too.

import { X } from "lucide";
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Tool } from "../ui.js";

// Firefox asks its user, and answers only then. So the warning goes by what has been promised so far.
const asked = navigator.storage?.persist().catch(() => false);

let isDismissed = false;

/** Show it while there are edits that cannot be sent. It is empty if the browser has promised to keep them. */
export function EvictionWarning({ save }: { save?: () => void }): JSX.Element | null {
  const [shows, setShows] = useState(false);
  useEffect(() => {
    const check = async () => setShows(!(await navigator.storage?.persisted().catch(() => false)) && !isDismissed);
    void check()
      .then(() => asked)
      .then(check);
  }, []);
  if (!shows) return null;
  const dismiss = () => {
    isDismissed = true;
    setShows(false);
  };
  return (
    <div class="eviction" role="note">
      <p>
        <b>This browser has not promised to keep your unsent edits.</b> It may clear them if its disk fills, and Safari
        does after seven days of use without a visit here. Before a long absence, go online or download a copy.
      </p>
      {save && <button onClick={save}>Download a copy</button>}
      <Tool icon={X} label="Hide this warning" onClick={dismiss} />
    </div>
  );
}
