// Comments and suggestions are about some text, and are no format of it. So they show on any text, code included.

import type { MarkType, Schema } from "prosemirror-model";
import { storedMarkName } from "./names.js";

const isAnnotation = (type: MarkType) => /^(comment|insertion|deletion)$/.test(storedMarkName(type));

/**
 * Lets a schema's comments and suggestions into every block of text, and beside every mark. It changes the schema itself,
 * since one Tiptap extension has no other way to overrule what another says that it allows.
 */
export function admitAnnotations(schema: Schema): Schema {
  const annotations = Object.values(schema.marks).filter(isAnnotation);
  for (const type of Object.values(schema.nodes))
    if (type.inlineContent && type.markSet) type.markSet = [...new Set([...type.markSet, ...annotations])];
  for (const type of Object.values(schema.marks)) {
    const excluded = Object.values(schema.marks).filter((other) => type.excludes(other) && !isAnnotation(other));
    Object.assign(type, { excluded });
  }
  return schema;
}
