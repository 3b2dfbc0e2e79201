/** Two rounds of FNV-1a. It keeps names apart, but anybody could make two of them collide. */
export function hash(s: string): string {
  return [0x811c9dc5, 0x1b873593]
    .map((seed) => [...s].reduce((h, c) => Math.imul(h ^ c.codePointAt(0)!, 0x01000193), seed))
    .map((h) => (h >>> 0).toString(36))
    .join("");
}
