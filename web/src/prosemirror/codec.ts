// How one schema's types, attributes and marks are spelled as a manuscript's marks. See docs/blocks.md.

import {
  DOMSerializer,
  Fragment,
  Mark,
  type AttributeSpec,
  type Attrs,
  type MarkType,
  type Node,
  type NodeType,
  type Schema,
} from "prosemirror-model";
import { applyFormat, Builder, namesIn, type Attributes, type Delta, type Value } from "../delta.js";
import { inlineContent } from "../lines.js";
import { hash } from "../hash.js";
import type { MarkType as Behaviour } from "../messages.js";
import { Typist, withIds } from "./inline-ids.js";
import { isScriptLink, mayRunScript, withoutScriptLinks } from "./links.js";
import { overlaps, storedMarkName, storedName } from "./names.js";
import { remember } from "../remember.js";

/** A line break within a block. */
export const lineSeparator = "\u2028";

/** The character that stands for an inline node. */
export const placeholder = "\ufffc";

const storedAttribute = (type: NodeType | MarkType, name: string) =>
  type.name === "ordered_list" && name === "order" ? "start" : name;

const maxValueBytes = 16 << 10;
/** Ends the loss of a value that has more. */
export const tooLong = " (over 16 kB)";
const maxNameBytes = 200;
const bytes = (s: string) => new TextEncoder().encode(s).length;

/** JSON with the keys in order, so that equal values are spelled alike. */
const canonical = (value: unknown): string =>
  JSON.stringify(value, (_, each) =>
    each && typeof each === "object" && !Array.isArray(each)
      ? Object.fromEntries(Object.entries(each).sort(([a], [b]) => (a < b ? -1 : 1)))
      : each,
  );

function encodeValue(value: unknown): Value {
  if (typeof value === "boolean" || Number.isFinite(value)) return value as Value;
  if (typeof value === "string" && !value.startsWith("json:") && value.isWellFormed()) return value;
  return `json:${canonical(value)}`;
}

/** The engine spells a control character in up to six bytes, as JSON.stringify does. */
const isTooLong = (value: Value) =>
  typeof value === "string" && value.length > maxValueBytes / 8 && bytes(JSON.stringify(value)) > maxValueBytes - 100;

function decodeValue(value: unknown): unknown {
  if (typeof value === "object") return undefined;
  return typeof value === "string" && value.startsWith("json:") ? parseJSON(value.slice(5)) : value;
}

/** A co-editor can write any JSON. A value that would throw when it is made a string reads as missing. */
export function parseJSON(json: string): unknown {
  try {
    const value = JSON.parse(json);
    return isHarmless(value, maxNesting) ? value : undefined;
  } catch {
    return undefined;
  }
}

const maxNesting = 100;

function isHarmless(value: unknown, depth: number): boolean {
  if (!value || typeof value !== "object") return true;
  if (depth === 0 || Object.hasOwn(value, "toString") || Object.hasOwn(value, "__proto__")) return false;
  return Object.values(value).every((each) => isHarmless(each, depth - 1));
}

/** Returns the attributes of a node or mark that do not have their default values. */
function explicitAttributes({ type, attrs }: Node | Mark): [name: string, value: unknown][] {
  return Object.entries(attrs).filter(([name, value]) => value !== undefined && !isEqual(value, defaultOf(type, name)));
}

export const isEqual = (a: unknown, b: unknown) => a === b || (typeof a === "object" && canonical(a) === canonical(b));

/** An attribute that has no default reads as null when it is missing. */
function defaultOf(type: NodeType | MarkType, name: string): unknown {
  const spec = type.spec.attrs?.[name];
  return spec && "default" in spec ? spec.default : null;
}

const specs = new WeakMap<NodeType | MarkType, (AttributeSpec & { name: string })[]>();

function specsOf(type: NodeType | MarkType) {
  const list = () =>
    Object.entries(type.spec.attrs ?? {}).map(([name, { validate }]) => ({
      name,
      validate,
      default: defaultOf(type, name),
    }));
  return specs.get(type) ?? remember(specs, type, list);
}

/** Returns a type's attributes. A value that is missing, or that the schema rejects, gives way to the default. */
function completeAttributes(type: NodeType | MarkType, valueOf: (name: string) => unknown): Attrs {
  const attrs: Record<string, unknown> = {};
  for (const spec of specsOf(type)) {
    const value = valueOf(spec.name);
    attrs[spec.name] = value !== undefined && isValid(value, spec.validate) ? value : spec.default;
  }
  return attrs;
}

export function isValid(value: unknown, validate?: string | ((value: unknown) => void)): boolean {
  if (typeof validate === "string") return validate.split("|").includes(value === null ? "null" : typeof value);
  try {
    validate?.(value);
    return true;
  } catch {
    return false;
  }
}

/** Reports whether a node or mark has all that its schema requires of its attributes. */
const hasValidAttributes = ({ type, attrs }: Node | Mark) =>
  specsOf(type).every(({ name, validate }) => !validate || isValid(attrs[name], validate));

function clash(marks: readonly Mark[]): boolean {
  for (const a of marks) for (const b of marks) if (a.type !== b.type && a.type.excludes(b.type)) return true;
  return false;
}

/** Reports whether the schema can draw a node or mark. It is drawn in a document that fetches nothing. */
function canDraw(owner: Node | Mark): boolean {
  try {
    const spec = owner instanceof Mark ? owner.type.spec.toDOM?.(owner, true) : owner.type.spec.toDOM?.(owner);
    if (spec) DOMSerializer.renderSpec((inert ??= document.implementation.createHTMLDocument()), spec);
    return true;
  } catch {
    return false;
  }
}

let inert: Document | undefined;

/** A text block's content as ProseMirror shows it. */
export interface InlineContent {
  content: Fragment;
  /** The inline nodes that the schema lacks, by the marks on them. */
  hiddenAtoms?: Set<Attributes>;
}

export class Codec {
  readonly #typist = new Typist();
  /** The type of a block that has no other. */
  readonly paragraph: NodeType;
  /** What the engine must be told of the marks that do not behave as it would assume. */
  readonly behaviours: Record<string, Behaviour> = {};
  /** What could not be stored since `forgetLosses`, in words for the writer. */
  readonly losses = new Set<string>();

  readonly #nodes = new Map<string, NodeType>();
  readonly #marks = new Map<string, MarkType>();
  readonly #names = new Map<NodeType | MarkType, string>();
  readonly #ranks = new Map<MarkType, number>();
  /** Where each attribute is stored, by the mark's name. */
  readonly #attributeKeys = new Map<string, Map<string, string>>();
  readonly #recentMarks = new Map<string, Mark>();
  #writtenMarks = new WeakMap<Mark, Attributes>();
  #texts = new WeakMap<Node, Delta>();

  /** Whether a node or mark that the schema cannot draw is read as one that the schema lacks. */
  readonly triesDrawing: boolean;

  constructor(
    readonly schema: Schema,
    { triesDrawing = false } = {},
  ) {
    this.triesDrawing = triesDrawing;
    for (const type of Object.values(schema.nodes)) {
      const name = storedName(type, schema.nodes);
      this.#names.set(type, name);
      if (!type.isText && type !== schema.topNodeType) this.#nodes.set(name, type);
    }
    for (const type of Object.values(schema.marks)) {
      const name = storedMarkName(type);
      this.#names.set(type, name);
      this.#marks.set(name, type);
      this.#ranks.set(type, this.#ranks.size);
      // Release 1.0 stored these under their own names.
      if (/^mark:(insertion|deletion|dropped)$/.test(name) && !overlaps(type)) this.#marks.set(type.name, type);
      if (type.spec.inclusive === false && !overlaps(type) && name !== "link") this.behaviours[name] = { grows: false };
    }
    const textblocks = [...this.#nodes.values()].filter((type) => type.isTextblock && !type.hasRequiredAttrs());
    const paragraph = textblocks.find((type) => type.name === "paragraph") ?? textblocks[0];
    if (!paragraph || schema.topNodeType.inlineContent) throw new Error("stet: the document must hold blocks of text");
    this.paragraph = paragraph;
  }

  /** What was written with a loss is forgotten too, so that writing it again names that again. */
  forgetLosses() {
    if (this.losses.size > 0) [this.#writtenMarks, this.#texts] = [new WeakMap(), new WeakMap()];
    this.losses.clear();
  }

  nameOf(type: NodeType): string {
    return this.#names.get(type)!;
  }

  /** The type that a marker asks for, if the schema has it. */
  blockType(marker: Attributes): NodeType | undefined {
    if (typeof marker.block !== "string" || marker.block === "paragraph") return this.paragraph;
    const type = this.#nodes.get(marker.block);
    return type?.isBlock ? type : undefined;
  }

  containerType(name: string): NodeType | undefined {
    const type = this.#nodes.get(name);
    return type?.isBlock && !type.isLeaf && !type.isTextblock ? type : undefined;
  }

  /** Reports whether the schema can show a stored type of inline mark, or attribute of one. */
  showsMark(stored: string): boolean {
    const [name, attribute] = stored.split(".", 2);
    const type = this.#marks.get(name);
    return !!type && (!attribute || attribute.startsWith("#") || attribute in (type.spec.attrs ?? {}));
  }

  // Attributes. A prefix is "block.", "in.ID.", "atom." or a mark's name and a dot.

  /** The stored marks that the attributes of a type of node can take up. */
  attributeKeys(type: NodeType, prefix: string): string[] {
    return [...Object.keys(type.spec.attrs ?? {}), "$marks"].map((name) => prefix + storedAttribute(type, name));
  }

  writeAttributes(owner: Node | Mark, prefix: string): Attributes {
    const out: Attributes = {};
    for (const [name, value] of explicitAttributes(owner)) {
      this.#put(out, prefix + storedAttribute(owner.type, name), value, `the ${owner.type.name}'s ${name}`);
    }
    if (!(owner instanceof Mark) && owner.isBlock && owner.marks.length > 0) {
      this.#put(out, `${prefix}$marks`, owner.marks, `the ${owner.type.name}'s marks`);
    }
    return out;
  }

  #put(out: Attributes, key: string, value: unknown, what: string) {
    const encoded = encodeValue(value);
    if (isTooLong(encoded)) this.losses.add(what + tooLong);
    else out[key] = encoded;
  }

  /** Says which letter is which in a change to an inline node's content, if there is room. */
  addInlineIds(change: Attributes | undefined, stored: Attributes = {}) {
    const key = inlineContent;
    const children = decodeValue(change?.[key]);
    if (!Array.isArray(children)) return;
    const value = encodeValue(withIds(decodeValue(stored[key]), children, this.#typist));
    if (!isTooLong(value)) change![key] = value;
  }

  #readAttributes(type: NodeType | MarkType, stored: Attributes, prefix: string): Attrs {
    return completeAttributes(type, (name) => decodeValue(stored[prefix + storedAttribute(type, name)]));
  }

  /** Makes a block or container. It returns nothing if an attribute that the schema insists on is missing. */
  readNode(type: NodeType, stored: Attributes, prefix: string, content?: Fragment): Node | undefined {
    const listed = decodeValue(stored[`${prefix}$marks`]);
    let marks = Mark.none;
    for (const json of Array.isArray(listed) ? listed : []) {
      const markType = this.schema.marks[json?.type];
      const mark = markType?.create(completeAttributes(markType, (name) => json.attrs?.[name]));
      if (mark && this.#canShow(mark) && !isScriptLink(mark)) marks = mark.addToSet(marks);
    }
    const node = type.create(this.#readAttributes(type, stored, prefix), content, marks);
    return this.#canShow(node) ? node : undefined;
  }

  #canShow(owner: Node | Mark): boolean {
    return hasValidAttributes(owner) && (!this.triesDrawing || canDraw(owner));
  }

  /** The marks that give a marker a block's type and attributes. */
  writeBlock(node: Node): Attributes {
    const name = this.nameOf(node.type);
    const attributes = this.writeAttributes(node, "block.");
    return name === "paragraph" ? attributes : { block: name, ...attributes };
  }

  // Text.

  /** Returns a block's content as text. */
  writeText(block: Node): Delta {
    let text = this.#texts.get(block);
    if (text) return text;
    const out = new Builder();
    for (const child of block.children) {
      const attributes = this.#writeMarks(child.marks);
      if (child.isText) out.push({ insert: child.text!.toWellFormed().replaceAll("\n", lineSeparator), attributes });
      else if (child.type === this.#lineBreakIn(block.type) && explicitAttributes(child).length === 0) {
        out.push({ insert: lineSeparator, attributes });
      } else out.push({ insert: placeholder, attributes: applyFormat(attributes, this.#writeAtom(child), "insert") });
    }
    this.#texts.set(block, (text = out.done()));
    return text;
  }

  #lineBreakIn(parent: NodeType): NodeType | undefined {
    const type = this.#nodes.get("hardBreak");
    return type?.isInline && !type.hasRequiredAttrs() && parent.whitespace !== "pre" ? type : undefined;
  }

  #writeAtom(node: Node): Attributes {
    const out = { atom: this.nameOf(node.type), ...this.writeAttributes(node, "atom.") };
    if (node.childCount > 0) this.#put(out, "atom.$content", node.content, `the ${node.type.name}'s content`);
    return out;
  }

  #writeMarks(marks: readonly Mark[]): Attributes | undefined {
    if (marks.length === 0) return undefined;
    const out: Attributes = {};
    for (const mark of marks) {
      const stored = remember(this.#writtenMarks, mark, () => this.#writeMark(mark));
      for (const type in stored) {
        const others = out[type];
        out[type] = Array.isArray(others) ? [...others, ...(stored[type] as string[])].sort() : stored[type];
      }
    }
    return out;
  }

  #writeMark(mark: Mark): Attributes {
    const name = this.#names.get(mark.type)!;
    if (overlaps(mark.type)) {
      const out: Attributes = {};
      out[name] = [this.#writeName(mark, name, out)];
      return out;
    }
    const attributes = this.writeAttributes(mark, `${name}.`);
    if (name !== "link" || !("href" in mark.attrs)) return { [name]: true, ...attributes };
    if (mayRunScript(mark.attrs.href)) {
      this.losses.add("a link that could run a script");
      return {};
    }
    const { "link.href": href, ...others } = attributes;
    return href === undefined ? {} : { link: href, ...others };
  }

  /** Returns the name that tells an overlapping mark from others of its type. */
  #writeName(mark: Mark, type: string, out: Attributes): string {
    const attrs = Object.fromEntries(explicitAttributes(mark));
    const { id, ...others } = attrs;
    const isPlainId = typeof id === "string" && /^[^{#]/.test(id) && id.isWellFormed();
    const json = canonical(attrs);
    if (json.length <= maxNameBytes / 3 || bytes(json) <= maxNameBytes)
      return isPlainId && Object.keys(others).length === 0 ? id : json;
    const name = `#${hash(json)}`;
    this.#put(out, `${type}.${name}`, json, `the ${mark.type.name}'s attributes`);
    return name;
  }

  /** Returns text as the content of a type of block, or nothing if that type cannot hold it. */
  readText(parent: NodeType, text: Delta): InlineContent | undefined {
    const nodes: Node[] = [];
    const lineBreak = this.#lineBreakIn(parent);
    let hiddenAtoms: Set<Attributes> | undefined;
    let match = parent.contentMatch;
    const add = (node: Node | undefined) => {
      const next = node && match.matchType(node.type);
      if (!next) return false;
      nodes.push(node);
      match = next;
      return true;
    };
    for (const { insert, attributes } of text) {
      const marks = this.#readMarks(parent, attributes);
      if (attributes?.atom === undefined && !insert!.includes(lineSeparator)) {
        if (!add(this.schema.text(insert!).mark(marks))) return undefined;
        continue;
      }
      for (const part of insert!.split(/([\u2028\ufffc])/)) {
        if (part === "") continue;
        if (part === lineSeparator && add(lineBreak?.create(null, null, marks))) continue;
        if (part === placeholder && attributes?.atom !== undefined) {
          const atom = this.#readAtom(attributes, marks);
          if (add(atom)) continue;
          if (!atom) (hiddenAtoms ??= new Set()).add(attributes);
        }
        const shown = part === lineSeparator && parent.whitespace === "pre" ? "\n" : part;
        if (!add(this.schema.text(shown, marks))) return undefined;
      }
    }
    return match.validEnd ? { content: Fragment.fromArray(nodes), hiddenAtoms } : undefined;
  }

  #readAtom(stored: Attributes, marks: readonly Mark[]): Node | undefined {
    const type = this.#nodes.get(stored.atom as string);
    if (!type?.isInline) return undefined;
    try {
      const content = Fragment.fromJSON(this.schema, decodeValue(stored["atom.$content"]));
      const node = type.create(this.#readAttributes(type, stored, "atom."), withoutScriptLinks(content), marks);
      node.check();
      let canShow = this.#canShow(node);
      node.descendants((child) => void (canShow &&= [child, ...child.marks].every((each) => this.#canShow(each))));
      return canShow ? node : undefined;
    } catch {
      return undefined; // its content or attributes are not this schema's
    }
  }

  /** It runs for each of a book's runs, so it makes little garbage. */
  #readMarks(parent: NodeType, stored?: Attributes): readonly Mark[] {
    if (!stored) return Mark.none;
    const marks: Mark[] = [];
    for (const name in stored) {
      const type = this.#marks.get(name);
      const value = stored[name];
      if (!type || !value || !parent.allowsMarkType(type)) continue;
      if (typeof value !== "object") this.#addInOrder(marks, this.#readMark(type, name, stored));
      else {
        for (const each of namesIn(value)) {
          const mark = each ? this.#readOverlapping(type, name, each, stored) : this.#readMark(type, name, stored);
          this.#addInOrder(marks, mark);
        }
      }
    }
    // Where marks exclude one another, as code may all others, the schema decides which is shown.
    return clash(marks) ? marks.reduce((set, mark) => mark.addToSet(set), Mark.none) : marks.slice();
  }

  #addInOrder(marks: Mark[], mark?: Mark) {
    // Two moves by one author in one minute show alike, and a node may not have a mark twice.
    if (!mark || (/^(insertion|deletion)$/.test(mark.type.name) && mark.isInSet(marks))) return;
    const rank = this.#ranks.get(mark.type)!;
    let at = marks.length;
    for (; at > 0 && this.#ranks.get(marks[at - 1].type)! > rank; at--) marks[at] = marks[at - 1];
    marks[at] = mark;
  }

  #readMark(type: MarkType, name: string, stored: Attributes): Mark | undefined {
    if (!type.spec.attrs) return type.create();
    if (overlaps(type)) return undefined;
    const isLink = name === "link" && !!type.spec.attrs.href;
    if (isLink && mayRunScript(decodeValue(stored.link))) return undefined;
    const keys = remember(this.#attributeKeys, name, () => new Map<string, string>(isLink ? [["href", name]] : []));
    const keyOf = (attribute: string) => remember(keys, attribute, () => `${name}.${attribute}`);
    const mark = type.create(completeAttributes(type, (attribute) => decodeValue(stored[keyOf(attribute)])));
    return this.#canShow(mark) ? mark : undefined;
  }

  /** One comment covers many runs of text, so the last few that were read are kept. */
  #readOverlapping(type: MarkType, typeName: string, name: string, stored: Attributes): Mark | undefined {
    const known = this.#recentMarks.get(name);
    if (known?.type === type) return known;
    if (!overlaps(type)) return undefined;
    const json = name[0] === "#" ? String(stored[`${typeName}.${name}`]) : name;
    const attrs = /^[{#]/.test(name) ? (parseJSON(json) as Attrs | undefined) : { id: name };
    const mark = type.create(completeAttributes(type, (key) => attrs?.[key]));
    if (!this.#canShow(mark)) return undefined;
    if (this.#recentMarks.size > 1000) this.#recentMarks.clear();
    if (name[0] !== "#") this.#recentMarks.set(name, mark);
    return mark;
  }
}
