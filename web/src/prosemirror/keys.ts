/**
 * The lower-case Latin letter of a shortcut that is pressed with Ctrl or ⌘, or else "". A layout that has Latin letters
 * decides where they are. With any other, such as Russian, it is the letter that the key has on a US keyboard.
 */
export function shortcutLetter(event: KeyboardEvent): string {
  // Windows reports AltGr as Ctrl and Alt, and what it makes is typing: AltGr+S is "ś" in Polish.
  if (!event.metaKey && (!event.ctrlKey || event.getModifierState("AltGraph"))) return "";
  if (/^[a-z]$/i.test(event.key)) return event.key.toLowerCase();
  // Under ⌘, Option changes the character too: ⌘⌥M comes as "µ".
  const isOtherScript = /^(?![\p{Script=Latin}\p{Script=Common}])[\p{L}\p{M}]+$/u.test(event.key);
  const isByPlace = isOtherScript || (event.metaKey && event.altKey);
  return isByPlace ? (/^Key([A-Z])$/.exec(event.code)?.[1].toLowerCase() ?? "") : "";
}
