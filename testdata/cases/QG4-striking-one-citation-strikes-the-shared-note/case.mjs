import { Word, control, end, judge, must, refused, service } from "../HP-lib/rig.mjs";

const ann = (await service()).user("ann");
await ann.create("a", `First claim.[^a]\n\nSecond claim.[^${control ? "b" : "a"}]\n\n[^a]: Smith 1990, page 4.\n${control ? "\n[^b]: Jones 1991.\n" : ""}`);
// With Track Changes on, the second reference is deleted. That strikes its own copy of the note too.
const word = new Word(await ann.file("a", "docx"));
let n = 900;
const by = () => `w:id="${n++}" w:author="Cy" w:date="2027-01-01T00:00:00Z"`;
const reference = word.parts["word/document.xml"].match(/<w:r>(?:(?!<w:r>).)*?<w:footnoteReference [^>]*><\/w:r>/g)[1];
word.type(reference, `<w:del ${by()}>${reference}</w:del>`);
word.change("footnotes", new RegExp(`<w:footnote ${reference.match(/w:id="\d+"/)[0]}>.*?</w:footnote>`), (note) =>
  note.replace(/<w:r>.*?<\/w:r>/g, (run) => `<w:del ${by()}>${run.replace(/w:t\b/g, "w:delText")}</w:del>`).replace("</w:pPr>", `<w:rPr><w:del ${by()}/></w:rPr></w:pPr>`));
const answer = await ann.put("a", "docx", word.bytes());
if (!refused(answer)) console.log(must(answer).json.lost);
const text = await ann.get("a", "markdown");
judge(text.includes(`[^${text.match(/First claim\.\[\^(.*?)\]/)?.[1]}]: Smith 1990, page 4.`), text, "the first claim's note is not struck out");
end();
