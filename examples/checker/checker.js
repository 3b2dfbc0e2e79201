// A style checker that suggests modern spellings.

/** @import { Manuscript, Stet } from "@stetsync/stet" */

/** @type {Record<string, string>} */
const modern = { shew: "show", compleat: "complet", Chymist: "Chemist" };
const dated = new RegExp(`\\b(${Object.keys(modern).join("|")})([a-z]*)`, "g");

/**
 * Lists the dated words. Those that are only suggested to go are still there, and those only suggested to come are not.
 * @param {Manuscript} doc
 */
export function findDated(doc) {
  // Positions count code points, and a match's index counts UTF-16 units. So each wide character becomes one space.
  const text = doc
    .delta()
    .map(({ insert, attributes }) => insert.replace(attributes?.insertion ? /./gsu : /[\u{10000}-\u{10ffff}]/gu, " "))
    .join("");
  return [...text.matchAll(dated)].map((match) => ({ word: match[0], at: match.index }));
}

/**
 * Returns a row for each dated word, to keep in a database.
 * @param {Manuscript} doc
 */
export async function anchorFindings(doc) {
  const rows = await Promise.all(
    findDated(doc).map(async ({ word, at }) => ({ word, anchor: await doc.addAnchor(at, word.length) })),
  );
  await doc.saved();
  return rows;
}

/**
 * Suggests the corrections that have not been suggested yet.
 * @param {Stet} stet
 * @param {string} name
 */
export async function suggestCorrections(stet, name) {
  const { data, version } = await stet.exportFile(name, "markdown");
  const corrected = new TextDecoder().decode(data).replace(dated, (_, stem, ending) => modern[stem] + ending);
  return stet.importFile(name, corrected, { format: "markdown", base: version, suggest: true });
}
