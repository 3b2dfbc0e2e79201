// A manuscript's title. Its name never changes, since links and tokens go by that.

import { useEffect, useState } from "preact/hooks";
import type { Manuscript } from "../src/browser.js";
import { Prompt } from "./ui.js";

export function Title({ doc }: { doc: Manuscript }) {
  const [title, setTitle] = useState(doc.title);
  const [asking, setAsking] = useState(false);
  const [editable, setEditable] = useState(doc.editable);
  useEffect(() => {
    const show = () => setEditable(doc.editable);
    show();
    return doc.on("status", show);
  }, [doc]);
  useEffect(() => {
    const show = () => (setTitle(doc.title), (document.title = `${doc.title || doc.name} · Stet`));
    show();
    return doc.on("details", show);
  }, [doc]);
  return (
    <>
      <h1>
        {title || doc.name}
        {editable && <button aria-label="Set the title" title="Set the title" onClick={() => setAsking(true)} />}
      </h1>
      {asking && (
        <Prompt
          title={`The title of “${doc.name}”`}
          label="Title"
          value={title}
          action="Save"
          onSubmit={async (value) => doc.setTitle(value)}
          onClose={() => setAsking(false)}
        />
      )}
    </>
  );
}
