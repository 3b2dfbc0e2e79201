#!/usr/bin/env node
// The command stet-import-yjs.

import { readFileSync } from "node:fs";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import type { Schema } from "prosemirror-model";
import * as Y from "yjs";
import { storedNames } from "../prosemirror/names.js";
import { importYjs } from "./index.js";

const usage = `Usage: stet-import-yjs NAME FILE...

Makes the manuscript NAME from a Yjs document, and lists what it could not keep. Each FILE has updates, such as
Y.encodeStateAsUpdate returns and Hocuspocus stores.

  --field FIELD       the shared type to take, if several have text
  --schema MODULE     a JavaScript module that exports your editor's ProseMirror schema, as "schema" or by
                      default. Without it, a document that leaves anything open is refused
  --guess             without --schema: guess what is open, and list each guess
  --overlapping MARK  without --schema: a mark that may overlap in yours; repeat it for each
  --inline NODE       without --schema: a node that is inline in yours; repeat it for each
  --server URL        default: $STET_SERVER, or http://127.0.0.1:7380
  --token TOKEN       default: $STET_TOKEN
  --force             replace the manuscript's text if it has some`;

function load(files: string[]): Y.Doc {
  const doc = new Y.Doc();
  for (const file of files) {
    let rest: Uint8Array = readFileSync(file);
    try {
      do {
        const decoder = { arr: rest, pos: 0 };
        // The second encoding always starts with a zero. The first does so only if it holds nothing but deletions.
        if (rest[0] === 0 && isSecondEncoding(rest)) Y.readUpdateV2(decoder, doc);
        else Y.readUpdate(decoder, doc);
        rest = rest.subarray(decoder.pos);
      } while (rest.length > 0);
    } catch (error) {
      throw new Error(`${file} is not a Yjs update: ${(error as Error).message}`);
    }
  }
  return doc;
}

function isSecondEncoding(update: Uint8Array): boolean {
  try {
    Y.decodeUpdateV2(update);
    return true;
  } catch {
    return false;
  }
}

/** An update does not say what type each field has, and a Y.Doc reads a field as only one type. So there are two. */
function fieldsOf(files: string[]): Map<string, Y.XmlFragment | Y.Text | undefined> {
  const [asXml, asText] = [load(files), load(files)];
  const typeOf = (field: string) => {
    const [fragment, text] = [asXml.getXmlFragment(field), asText.getText(field)];
    const hasCharacters = text.toString() !== "";
    const hasElements = fragment.toArray().some((child) => child instanceof Y.XmlElement || child instanceof Y.XmlText);
    if (hasElements && !hasCharacters) return fragment;
    return text.toDelta().length > 0 ? text : undefined;
  };
  return new Map([...asXml.share.keys()].map((field) => [field, typeOf(field)]));
}

async function loadSchema(file: string): Promise<Schema> {
  const exported = await import(pathToFileURL(file).href);
  const schema = exported.schema ?? exported.default;
  if (!schema?.topNodeType) throw new Error(`${file} exports no ProseMirror schema, as "schema" or by default`);
  return schema;
}

async function main() {
  const { values, positionals } = parseArgs({
    allowPositionals: true,
    options: {
      field: { type: "string" },
      schema: { type: "string" },
      overlapping: { type: "string", multiple: true },
      inline: { type: "string", multiple: true },
      server: { type: "string", default: process.env.STET_SERVER ?? "http://127.0.0.1:7380" },
      token: { type: "string", default: process.env.STET_TOKEN ?? "" },
      // Off by default; see `force` in ImportOptions.
      force: { type: "boolean" },
      guess: { type: "boolean" },
      help: { type: "boolean" },
    },
  });
  const [name, ...files] = positionals;
  if (values.help) return console.log(usage);
  if (files.length === 0) throw new Error(usage);
  if (!values.token) throw new Error("give --token, or set STET_TOKEN");

  const fields = fieldsOf(files);
  const withText = [...fields.keys()].filter((field) => fields.get(field));
  if (withText.length === 0) throw new Error("no top-level shared type of this document has text");
  const field = values.field ?? (withText.length === 1 ? withText[0] : undefined);
  const source = field !== undefined && fields.get(field);
  if (!source) throw new Error(`choose one of ${JSON.stringify(withText)} with --field`);

  const url = values.server.includes("://") ? values.server : `http://${values.server}`;
  const { token, force, guess, overlapping, inline } = values;
  const schema = values.schema === undefined ? undefined : await loadSchema(values.schema);
  const options = { url, token, name, force, guess, schema, overlapping, inline };
  const { length, lost, guessed } = await importYjs(source, options);
  for (const other of fields.keys()) if (other !== field) lost.push(`the shared type "${other}" was left out`);
  for (const line of lost) console.error(`Not kept: ${line}`);
  const again = "in your schema, your editor will not show it until you import again with --force";
  for (const mark of guessed.overlapping)
    console.error(`Check: if "${mark}" may overlap ${again} --overlapping ${mark}`);
  for (const node of guessed.inline) console.error(`Check: if "${node}" is inline ${again} --inline ${node}`);
  for (const type of guessed.renamed)
    console.error(
      `Check: "${type}" is stored as "${storedNames.get(type)}"; if your schema has both, import again with --force --schema`,
    );
  console.log(`Imported "${field}" as ${name}: ${length} characters.`);
}

await main().catch((error: Error) => {
  console.error(error.cause instanceof Error ? `${error.message}: ${error.cause.message}` : error.message);
  process.exitCode = 1;
});
