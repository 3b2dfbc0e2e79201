import { connect, type Manuscript } from "@stetsync/stet";
import { starterKit, StetExtension } from "@stetsync/stet/tiptap";
import { TableKit } from "@tiptap/extension-table";
import { EditorContent, useEditor } from "@tiptap/react";
import StarterKit from "@tiptap/starter-kit";
import { Suspense, use, useEffect, useSyncExternalStore } from "react";

// One client serves the whole page, so make it outside your components.
const stet = connect({ url: import.meta.env.VITE_STET_URL, token: import.meta.env.VITE_STET_TOKEN });
const novel = stet.open("novel");

export default function App() {
  return (
    <Suspense fallback="Opening…">
      <Book opening={novel} />
    </Suspense>
  );
}

function Book({ opening }: { opening: Promise<Manuscript> }) {
  const manuscript = use(opening);
  const extensions = [StarterKit.configure(starterKit), TableKit, StetExtension.configure({ manuscript })];
  const editor = useEditor({ extensions }, [manuscript]);
  const status = useSyncExternalStore(
    (changed) => manuscript.on("status", changed),
    () => manuscript.status.error ?? manuscript.status.state,
  );
  useEffect(() => manuscript.on("notice", (notice) => alert(notice.message)), [manuscript]);
  return (
    <main style={{ padding: 32, textAlign: "left" }}>
      <button onClick={() => editor.chain().focus().toggleBold().run()}>Bold</button> <output>{status}</output>
      <EditorContent editor={editor} />
    </main>
  );
}
