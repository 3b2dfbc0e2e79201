// The document's own node has no marker. So each of its attributes is kept in the manuscript's metadata, as JSON under `doc.NAME`.

import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import type { Manuscript } from "../manuscript.js";
import { isEqual, isValid, parseJSON } from "./codec.js";

export class TopNode {
  readonly #manuscript: Manuscript;
  /** Metadata shows only once it is on the disk. Until then the editor's values are the newer. */
  #writes = 0;

  constructor(manuscript: Manuscript) {
    this.#manuscript = manuscript;
  }

  /** Stores the attributes that an edit has changed. */
  async store(before: Node, after: Node): Promise<void> {
    const changed = Object.entries(after.attrs).filter(([name, value]) => !isEqual(value, before.attrs[name]));
    const writes = changed.map(([name, value]) =>
      this.#manuscript
        .setMetadata({ [`doc.${name}`]: JSON.stringify(value ?? null) })
        .catch(({ message }: Error) => this.#manuscript.report(`the document's ${name} could not be kept: ${message}`)),
    );
    this.#writes++;
    await Promise.all(writes);
    this.#writes--;
  }

  /** Adds the steps that show the stored attributes. */
  show(tr: Transaction): void {
    if (this.#writes > 0) return;
    for (const [name, { validate }] of Object.entries(tr.doc.type.spec.attrs ?? {})) {
      const json = this.#manuscript.metadata[`doc.${name}`];
      const value = json ? parseJSON(json) : undefined;
      if (value !== undefined && isValid(value, validate) && !isEqual(value, tr.doc.attrs[name]))
        tr.setDocAttribute(name, value);
    }
  }
}
