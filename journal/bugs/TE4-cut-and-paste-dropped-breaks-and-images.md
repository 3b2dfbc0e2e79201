# TE4: cutting and pasting dropped line breaks and images

**Found by** a developer, from a lead of a tester of the clients.

**How it showed.** A passage was cut and pasted in the editor. A line break at the end of each paragraph was gone, with no notice. So was an imported image
with an address such as `figures/1.png`, and the notice told the writer to add it from its file.

**Cause.** ProseMirror takes a last `<br>` for a web page's padding, even in what it has copied itself. And the editor kept only those addresses that
start with `http`.

**Fix.** In HTML that an editor has copied, the binding puts an empty comment after each `<br>`, so none is last. A relative address is kept as one on the
web is, with the same notice.

**Test.** "cutting and pasting keeps line breaks at the ends of paragraphs, and images that are only addresses", in web/test/content.test.ts.

**Cost.** A relative image from another site now leaves its address in the text. It is never fetched.

**Attacked.** Cutting and pasting with the keyboard in Chromium kept breaks in lists, quotes, headings and cells, and `<br>` as text in code and attributes. No pasted address was fetched.
A scheme disguised with a control character passes for a relative address in the editor, but exports left it out and said so.
