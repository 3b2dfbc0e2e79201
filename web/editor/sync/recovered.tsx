// Paragraphs that the fallback could not merge: a banner while there are any, and a panel in which to settle them.

import type { Editor } from "@tiptap/core";
import { useEffect, useMemo } from "preact/hooks";
import {
  dropRecovered,
  findRecovered,
  keepRecovered,
  type Manuscript,
  type RecoveredParagraph,
} from "../../src/browser.js";
import { hasMark } from "../../src/packed.js";
import { Panel, plural, useRefresh } from "../ui.js";

/** The manuscript's recovered paragraphs, a moment ago. While there are none, typing does not make it read the text. */
export function useRecovered(doc: Manuscript): RecoveredParagraph[] {
  const seen = useMemo(() => ({ any: false }), [doc]);
  const version = useRefresh(
    (refresh) => [
      doc.on("change", ({ patch }) => {
        if (seen.any || patch.some((op) => op.attributes?.recovered)) refresh();
      }),
    ],
    [doc],
    200,
  );
  const paragraphs = useMemo(() => {
    // Nearly every manuscript has none, and copying a whole book would hold up its opening.
    const hasAny = doc.lines.all.some((line) => hasMark(line, "recovered"));
    return hasAny ? findRecovered(doc.delta()) : [];
  }, [doc, version]);
  seen.any = paragraphs.length > 0;
  return paragraphs;
}

type Settle = typeof keepRecovered;

const settleAll = (doc: Manuscript, how: Settle) => void doc.edit(how(findRecovered(doc.delta())));

/** The text may have changed since the paragraph was listed, so it is looked up again. If it reads otherwise, nothing is done. */
function settleOne(doc: Manuscript, how: Settle, listed: RecoveredParagraph) {
  const distance = (paragraph: RecoveredParagraph) => Math.abs(paragraph.from - listed.from);
  const alike = findRecovered(doc.delta()).filter(({ text }) => text === listed.text);
  void doc.edit(how(alike.sort((a, b) => distance(a) - distance(b)).slice(0, 1)));
}

interface Props {
  doc: Manuscript;
  paragraphs: RecoveredParagraph[];
}

export function RecoveredBanner({ paragraphs, onReview }: Omit<Props, "doc"> & { onReview(): void }) {
  if (paragraphs.length === 0) return null;
  return (
    <div class="notice recovered" role="status">
      <p>
        <b>{plural(paragraphs.length, "recovered paragraph")}.</b> Two versions could not be merged, so both are in the
        text. The recovered one is highlighted.
      </p>
      <button onClick={onReview}>Review</button>
    </div>
  );
}

export function RecoveredPanel({ doc, paragraphs, editor, onClose }: Props & { editor: Editor; onClose(): void }) {
  useEffect(() => void (paragraphs.length === 0 && onClose()), [paragraphs]);
  const withText = paragraphs.filter(({ text }) => text !== "");
  return (
    <Panel title="Recovered paragraphs" onClose={onClose}>
      <p class="hint">Keeping one leaves the other version in place too. You can undo either choice.</p>
      {doc.editable && (
        <p class="choices">
          <button onClick={() => settleAll(doc, keepRecovered)}>Keep all</button>
          <button onClick={() => settleAll(doc, dropRecovered)}>Drop all</button>
        </p>
      )}
      {paragraphs.slice(0, mostListed).map((paragraph) => (
        <article class="card recovered">
          <blockquote title="Show in the text" onClick={() => reveal(editor, withText.indexOf(paragraph))}>
            {paragraph.text.replaceAll("\ufffc", "▣") || "(A block with no text.)"}
          </blockquote>
          {doc.editable && (
            <p class="choices">
              <button onClick={() => settleOne(doc, keepRecovered, paragraph)}>Keep</button>
              <button onClick={() => settleOne(doc, dropRecovered, paragraph)}>Drop</button>
            </p>
          )}
        </article>
      ))}
      {paragraphs.length > mostListed && <p class="hint">And {paragraphs.length - mostListed} more.</p>}
    </Panel>
  );
}

const mostListed = 200;

/** Puts the cursor in the nth block that has recovered text. */
function reveal(editor: Editor, n: number) {
  const places: number[] = [];
  editor.state.doc.descendants((node, pos) => {
    if (!node.isTextblock) return true;
    if (node.rangeHasMark(0, node.content.size, editor.schema.marks.recovered)) places.push(pos + 1);
    return false;
  });
  if (n in places) editor.chain().setTextSelection(places[n]).focus().run();
}
