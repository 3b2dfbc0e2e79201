// A long text as the engine sends it (../internal/engine/packed.go). A line's marks are parsed when they are first asked for.

import { Builder, spellMarks, type Attributes, type Delta, type Value } from "./delta.js";
import { unstyled, type Line } from "./lines.js";

class PackedLine implements Line {
  readonly text: string;
  readonly length: number;
  readonly types: string[];
  readonly style?: Attributes;
  /** The row with its marks, until that has been parsed. */
  #ops: Delta | string;

  constructor(head: string, marks: string) {
    let marker: Delta | undefined;
    [this.text, this.length, this.types, marker] = JSON.parse(head);
    this.#ops = marks;
    if (this.text.endsWith("\n")) this.style = marker?.[0].attributes ?? unstyled;
  }

  get ops(): Delta {
    if (typeof this.#ops !== "string") return this.#ops;
    const [marks, runs]: [Value[], number[]] = JSON.parse(this.#ops);
    const out = new Builder();
    for (let [i, at] = [0, 0]; i < runs.length;) {
      const insert = this.text.slice(at, (at -= runs[i++]));
      let attributes: Attributes | undefined;
      while (runs[i] >= 0) {
        const kind = marks[3 * runs[i]] as number;
        const named: [string, Value][] = [];
        for (; runs[i] >= 0 && marks[3 * runs[i]] === kind; i++)
          named.push([marks[3 * runs[i] + 1] as string, marks[3 * runs[i] + 2]]);
        define((attributes ??= {}), this.types[kind], spellMarks(named, "insert"));
      }
      out.push({ insert, attributes });
    }
    return (this.#ops = out.done());
  }
}

function define(attributes: Attributes, type: string, value: Attributes[string]) {
  if (type !== "__proto__") attributes[type] = value;
  else Object.defineProperty(attributes, type, { value, enumerable: true, configurable: true, writable: true });
}

/** Any other message from the engine is a JSON object. */
export const isPacked = (message: string): boolean => message.startsWith('"');

export function unpack(message: string): { session: string; lines: Line[] } {
  const rows = message.split("\n");
  const lines = [];
  for (let i = 1; i < rows.length; i += 2) lines.push(new PackedLine(rows[i], rows[i + 1]));
  return { session: JSON.parse(rows[0]), lines };
}

/** Whether some of a line has a type of mark. It parses no line that lacks the type. */
export const hasMark = (line: Line, type: string): boolean =>
  line.types?.includes(type) !== false && line.ops.some((op) => op.attributes?.[type]);

/** A line's text without its "\n", if that is known to have no line break, inline node or suggestion. */
export function lettersIn({ text, types, style }: Line): string | undefined {
  if (!text || /[\u2028\ufffc]/.test(text)) return undefined;
  if (types!.some((type) => /atom|insertion|deletion|dropped/.test(type))) return undefined;
  return style ? text.slice(0, -1) : text;
}
