/** A node in ProseMirror's JSON, as the HTTP API takes it. */
export interface TreeNode {
  type: string;
  attrs?: Record<string, unknown>;
  content?: TreeNode[];
  text?: string;
  marks?: TreeMark[];
  /** It stands within a block. The service needs to be told that of types that it does not know. */
  inline?: boolean;
}

export interface TreeMark {
  type: string;
  attrs?: Record<string, unknown>;
  /** Several marks of this type can cover the same text. */
  overlaps?: boolean;
}

/** One step of `Y.Text.toDelta()`. */
export interface Run {
  insert: unknown;
  attributes?: Record<string, unknown>;
}

/** Counts what could not be kept, by its description. */
export class Losses {
  readonly #counts = new Map<string, number>();

  add(what: string) {
    this.#counts.set(what, (this.#counts.get(what) ?? 0) + 1);
  }

  lines(): string[] {
    return [...this.#counts].map(([what, count]) => (count > 1 ? `${what} (${count})` : what));
  }
}

/** A mark's value in Yjs is its attributes, or `true` for none, or else a single value such as a colour. */
export function attributesFrom(value: unknown): Record<string, unknown> {
  if (value === true) return {};
  return typeof value === "object" && !Array.isArray(value) ? { ...value } : { value };
}

export function* descendants(node: TreeNode): Generator<TreeNode> {
  for (const child of node.content ?? []) {
    yield child;
    yield* descendants(child);
  }
}
