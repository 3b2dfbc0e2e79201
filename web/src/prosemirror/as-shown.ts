// What Word puts on the clipboard reads rightly only with its styles, which a schema drops.

/** What each font of symbols draws for the codes from some number on. The import's list is in symbols.go. */
const symbolFonts: Record<string, [first: number, shown: string][]> = {
  symbol: [
    [0x21, "!∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼"],
    [0xa1, "ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑⎛⎜⎝⎡⎢⎣⎧⎨⎩⎪"],
    [0xf1, "⟩∫⌠⎮⌡⎞⎟⎠⎤⎥⎦⎫⎬⎭"],
  ],
  wingdings: [
    [0x4a, "☺😐☹"],
    [0xdf, "←→↑↓"],
    [0xfb, "✗✓☒☑"],
  ],
  ...Object.fromEntries(
    ["wingdings 2", "wingdings 3", "webdings", "zapfdingbats", "zapf dingbats", "mt extra"].map((name) => [name, []]),
  ),
};

/** Word stores such a code either as it is, or added to this. */
const symbolArea = 0xf000;

/** Returns some pasted HTML with the characters that it shows, and names what it has left out. */
export function asShown(html: string): { html: string; lost: string[] } {
  if (!/symbol|dings|dingbats|mt extra|none|hid/i.test(html)) return { html, lost: [] };
  // A template keeps rows and cells that have no table, as a paste may.
  const page = document.createElement("template");
  page.innerHTML = html;
  // A browser has applied a page's sheets to what it copies, and shows "×" and "µ" as themselves in any font.
  const isFromOffice = /schemas-microsoft-com:office|class="?Mso|<meta[^>]*(Word|Excel|Office)|[;"']\s*mso-/i.test(
    html,
  );
  const rules = [...(isFromOffice ? page.content.querySelectorAll("style") : [])].flatMap(({ textContent }) => {
    const sheet = new CSSStyleSheet();
    sheet.replaceSync(textContent);
    return [...sheet.cssRules].filter((rule) => rule instanceof CSSStyleRule);
  });
  const lost = new Set<string>();
  let changed = false;

  const inFont = (font: string, char: string) => {
    const written = char.charCodeAt(0);
    const code = written >> 8 === symbolArea >> 8 ? written - symbolArea : written;
    if (!isFromOffice && written > 0x7e && code === written) return char;
    if (code <= 0x20 || code === 0xa0 || code > 0xff) return String.fromCharCode(code);
    const shown = symbolFonts[font].map(([first, chars]) => [...chars][code - first]).find(Boolean);
    if (!shown) lost.add("symbols of a special font");
    return shown ?? String.fromCharCode(symbolArea + code); // which nobody reads as a letter
  };
  const drop = (node: ChildNode) => {
    lost.add("hidden text");
    changed = true;
    node.remove();
  };
  const visit = (node: Node, font: string, visibility: string) => {
    if (node instanceof Text && visibility === "hidden" && node.data.trim()) {
      return drop(node);
    } else if (node instanceof Text && Object.hasOwn(symbolFonts, font)) {
      node.data = node.data.replace(/[^]/g, (char) => inFont(font, char));
      changed = true;
    } else if (node instanceof HTMLElement) {
      const styles = [...rules.filter((rule) => node.matches(rule.selectorText)), node].map(({ style }) => style);
      const valueOf = (property: string) => styles.map((style) => style.getPropertyValue(property)).findLast(Boolean);
      const display = valueOf("display") ?? (node.hidden === true ? "none" : "");
      const isHidden = display === "none" || /mso-hide:\s*all/.test(node.getAttribute("style") ?? "");
      if (isHidden && node.textContent.trim()) return drop(node);
      visibility = valueOf("visibility")?.replace("inherit", visibility) ?? visibility;
      const family = valueOf("font-family") ?? node.getAttribute("face");
      if (family && family !== "inherit") font = family.split(",")[0].replace(/["']/g, "").trim().toLowerCase();
    }
    for (const child of [...node.childNodes]) visit(child, font, visibility);
  };
  // What an editor has copied is content, even where its schema draws it as hidden.
  if (!page.content.querySelector("[data-pm-slice]")) visit(page.content, "", "visible");
  return { html: changed ? page.innerHTML : html, lost: [...lost] };
}
