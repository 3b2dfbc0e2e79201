import type { Signatures, Stet } from "../src/browser.js";
import type { Attributes, Delta } from "../src/delta.js";

/** A manuscript of this name is filled with the sample if it is empty. */
export const sampleName = "Welcome";

const t = (insert: string, attributes?: Attributes) => ({ insert, attributes });

const heading = (level: number) => t("\n", { block: "heading", ...(level > 1 && { "block.level": level }) });
const item = (id: string) => t("\n", { in: `bulletList:tips/listItem:${id}` });

const sample: Delta = [
  [heading(1), t("Let it stand")],
  [
    t("\nA proofreader who has struck out a word and thinks better of it puts a row of dots beneath, and writes "),
    t("stet", { italic: true }),
  ],
  [t(" in the margin. This page keeps the same promise: "), t("what you write here stands", { comment: ["welcome"] })],
  [t(", whether you write it at your desk or in a tunnel.")],
  [heading(2), t("Things to try")],
  [item("a"), t("Go offline.", { bold: true })],
  [t(" Stop the server, keep typing, and reload. The top of the page says where your work is.")],
  [item("b"), t("Write together.", { bold: true })],
  [t(" Use "), t("Share", { italic: true }), t(" and open the link in a private window.")],
  [item("c"), t("Cut a chapter.", { bold: true })],
  [
    t(" Then open "),
    t("Storage", { italic: true }),
    t(": its history is discarded, and late edits still merge. If you change your mind, look in "),
    t("Versions", { italic: true }),
    t("."),
  ],
  [heading(2), t("The night train")],
  [t("\nThe signal gave out somewhere past the last of the allotments, and Marian did not notice.")],
  [t(" She had the compartment to herself, "), t("a flask of tea gone lukewarm", { comment: ["tea"] })],
  [t(", and a lighthouse keeper who for three chapters had refused to say why he came ashore.")],
  [t("\nFour hundred miles to the south her editor was striking out the second of those chapters, and enjoying it.")],
  [t("\n", { in: "blockquote:q" }), t("By morning they would both be right.")],
].flat();

const notes = [
  {
    thread: "welcome",
    quote: "what you write here stands",
    text: "Select some words and press the speech bubble to start a thread like this one. Replies work offline too.",
  },
  { thread: "tea", quote: "a flask of tea gone lukewarm", text: "Wasn’t it coffee in chapter two?" },
  { thread: "tea", text: "It was a long journey. Stet." },
];

/**
 * The comments are in the name of whoever opens the sample first, as nobody can sign for another. It has sessions of its
 * own, so that the writer's first undo does not take the sample away.
 */
export async function fillSample(stet: Stet, signatures: Signatures) {
  const doc = await stet.open(sampleName);
  const threads = await stet.threads(doc, { signatures });
  await threads.saved();
  if (doc.editable && doc.length + threads.manuscript.length === 0) {
    void doc.edit(sample);
    const post = ({ thread: id, quote, text }: (typeof notes)[number]) =>
      quote ? threads.start(0, 0, text, { id, quote }) : threads.reply(id, text);
    await Promise.allSettled(notes.map(post));
  }
  await Promise.all([doc.close(), threads.close()]);
}
