package main

import (
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"encoding/json"
	"encoding/xml"
	"flag"
	"fmt"
	"image"
	"image/png"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
)

var office = flag.Bool("office", false, "take a whole book through Word files, and check it with Pandoc and LibreOffice")

// Each program makes a book, Stet imports and exports it, and both programs must read the same from both files.
func TestPandocAndLibreOfficeReadTheSameBookAfterStet(t *testing.T) {
	if !*office {
		t.Skip("it needs pandoc and soffice; use `make word`")
	}
	prose := apitest.Must(io.ReadAll(bzip2.NewReader(apitest.Must(os.Open("../../internal/lab/book/opticks.txt.bz2")))))
	d := newDesk(t)
	os.WriteFile("book.md", []byte(markdownBook(strings.Fields(string(prose)))), 0o600)
	runProgram(t, "pandoc", "book.md", "-f", "markdown-implicit_figures-smart", "-o", "pandoc.docx")
	threadReplies("pandoc.docx")
	libreOffice(t, "docx", "pandoc.docx", "saved")
	os.Rename("saved/pandoc.docx", "libreoffice.docx")

	for _, maker := range []string{"pandoc", "libreoffice"} {
		in, out, began := maker+".docx", maker+"-out.docx", time.Now()
		t.Log(operate("import " + maker + " " + in))
		imported := time.Now()
		d.expect("export "+maker+" "+out, "")
		t.Logf("%s: imported in %v, exported in %v", in, imported.Sub(began).Round(time.Millisecond), time.Since(imported).Round(time.Millisecond))
		for reader, read := range map[string]func(*testing.T, string) reading{"pandoc": readWithPandoc, "libreoffice": readWithLibreOffice} {
			read(t, in).unverified().mustEqual(t, read(t, out), fmt.Sprint("made by ", maker, ", read by ", reader))
		}
		d.expect("import "+maker+" "+out, "0 inserted, 0 deleted, 0 reformatted")
		libreOffice(t, "docx", out, "saved")
		d.expect("import "+maker+" saved/"+out, "0 inserted, 0 deleted")
	}
	for _, thread := range document.ReadThreads(d.Synced(d.coEditor, "pandoc/comments").Text()) {
		if len(thread.Remarks) != 2 {
			t.Fatalf("want a comment and its reply, got %+v", thread)
		}
	}
}

// Pandoc has its own table of the Symbol font, and LibreOffice writes runs in that font in its own way.
func TestPandocAndLibreOfficeAgreeOnTheSymbolFont(t *testing.T) {
	if !*office {
		t.Skip("it needs pandoc and soffice; use `make word`")
	}
	t.Chdir(t.TempDir())
	const codes = "abcdefghijklmnopqrstuvwxyzABCEFGHIJKLMNOPQRSTUVXYZ$@^£¥¬®°±²³´¶¸¹º»ÆÇÈÎÏÑÕÖÙÚÛÞåò"
	var runs string
	for _, code := range codes {
		runs += fmt.Sprintf(`<w:r><w:sym w:font="Symbol" w:char="F0%02X"/></w:r>`, code)
	}
	os.WriteFile("symbols.md", []byte("```{=openxml}\n<w:p>"+runs+"</w:p>\n```\n"), 0o600)
	runProgram(t, "pandoc", "symbols.md", "-o", "symbols.docx")
	libreOffice(t, "docx", "symbols.docx", "saved")
	want := strings.TrimSpace(string(runProgram(t, "pandoc", "symbols.docx", "-t", "plain", "--wrap=none")))
	want = strings.ReplaceAll(want, "\u00b5", "μ") // the micro sign, and the letter
	for _, file := range []string{"symbols.docx", "saved/symbols.docx"} {
		if got := apitest.Must(convert.Word.Parse(apitest.Must(os.ReadFile(file)))).Tree.PlainText(); got != want {
			t.Errorf("%s reads\n%s, and in Pandoc\n%s", file, got, want)
		}
	}
}

// markdownBook returns 600,000 characters of Pandoc's Markdown, with everything that Word files should keep.
func markdownBook(words []string) string {
	var out strings.Builder
	taken, letters := 0, regexp.MustCompile(`[^A-Za-z,]`)
	some := func(n int) string {
		var chosen []string
		for ; len(chosen) < n; taken++ {
			if word := letters.ReplaceAllString(words[taken%len(words)], ""); len(word) > 1 {
				chosen = append(chosen, word)
			}
		}
		return strings.Join(chosen, " ")
	}
	const when = `date="2027-01-05T09:30:00Z"`
	for chapter := 1; out.Len() < 700_000; chapter++ {
		var picture bytes.Buffer
		png.Encode(&picture, image.NewGray(image.Rect(0, 0, 100+chapter, 80)))
		os.WriteFile(fmt.Sprint(chapter, ".png"), picture.Bytes(), 0o600)
		fmt.Fprintf(&out, "# Chapter %d\n\n## %s\n\n> %s\n\n", chapter, some(4), some(30))
		for i := range 6 {
			id := 2 * (6*chapter + i)
			fmt.Fprintf(&out, "%s *%s* %s **%s** %s.\n\n", some(40), some(3), some(30), some(2), some(40))
			fmt.Fprintf(&out, `%s [%s ]{.insertion author="Ann" %s}%s [%s ]{.deletion author="Ben" %[3]s}%[6]s`+"\n\n", some(30), some(3), when, some(20), some(4), some(40))
			// LibreOffice 7.4 loses the text of all footnotes, in anybody's file, if a comment stands between two of them.
			if chapter <= 26 {
				fmt.Fprintf(&out, "%s.^[%s *%s*.] %s.^[%s]\n\n", some(40), some(12), some(2), some(40), some(20))
				continue
			}
			fmt.Fprintf(&out, `%s [%s]{.comment-start id="%d" author="Ann" %s}[%s]{.comment-start id="%d" author="Ben" %[4]s}`, some(30), some(8), id, when, some(5), id+1)
			fmt.Fprintf(&out, `%s[]{.comment-end id="%d"}[]{.comment-end id="%d"} %s`+"\n\n", some(6), id, id+1, some(60))
		}
		fmt.Fprintf(&out, `%s[]{.paragraph-insertion author="Ann" %s}`+"\n\n%s\n\n", some(10), when, some(10))
		fmt.Fprintf(&out, "7. %s\n8. %s\n   - %s\n   - %s\n\n%s\n\n", some(8), some(8), some(5), some(5), some(20))
		fmt.Fprintf(&out, "| Year | Copies |\n|---|---|\n| %s | 10^6^ |\n| H~2~O | [%s]{.smallcaps} |\n\n", some(2), some(2))
		fmt.Fprintf(&out, "![%s](%d.png) [%s](https://example.com/%[2]d) ~~%[4]s~~\n\n", some(3), chapter, some(2), some(2))
	}
	return out.String()
}

// threadReplies makes each odd comment a reply to the one before, as Word writes that. These two programs cannot.
func threadReplies(path string) {
	in := apitest.Must(zip.OpenReader(path))
	defer in.Close()
	var file bytes.Buffer
	z, extended, n := zip.NewWriter(&file), "", 0
	for _, f := range in.File {
		content := string(apitest.Must(io.ReadAll(apitest.Must(f.Open()))))
		switch f.Name {
		case "word/comments.xml":
			content = regexp.MustCompile(`<w:p>`).ReplaceAllStringFunc(content, func(string) string {
				if n++; n%2 == 0 {
					extended += fmt.Sprintf(`<w15:commentEx w15:paraId="%08X" w15:paraIdParent="%08X"/>`, n, n-1)
				}
				return fmt.Sprintf(`<w:p xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml" w14:paraId="%08X">`, n)
			})
		case "word/_rels/document.xml.rels":
			content = strings.Replace(content, "</Relationships>", `<Relationship Id="replies" Target="commentsExtended.xml" `+
				`Type="http://schemas.microsoft.com/office/2011/relationships/commentsExtended"/></Relationships>`, 1)
		}
		io.WriteString(apitest.Must(z.Create(f.Name)), content)
	}
	io.WriteString(apitest.Must(z.Create("word/commentsExtended.xml")),
		`<w15:commentsEx xmlns:w15="http://schemas.microsoft.com/office/word/2012/wordml">`+extended+`</w15:commentsEx>`)
	z.Close()
	os.WriteFile(path, file.Bytes(), 0o600)
}

func runProgram(t *testing.T, program string, args ...string) []byte {
	out, err := exec.Command(program, args...).Output()
	if err != nil {
		t.Fatalf("%s %q: %v", program, args, err)
	}
	return out
}

func libreOffice(t *testing.T, format, file, dir string) {
	profile := "-env:UserInstallation=file://" + apitest.Must(filepath.Abs("profile"))
	runProgram(t, "soffice", profile, "--headless", "--convert-to", format, "--outdir", dir, file)
}

// A reading is what a program finds in a file, by kind.
type reading map[string][]string

func (r reading) add(kind, what string) {
	r[kind] = append(r[kind], strings.Join(strings.Fields(what), " "))
}

// unverified gives the comments' authors as an export does. Nobody has vouched for the names in an imported file.
func (r reading) unverified() reading {
	author := regexp.MustCompile(`\[author |^annotation `)
	for i, comment := range r["comments"] {
		r["comments"][i] = author.ReplaceAllString(comment, "${0}(unverified) ")
	}
	return r
}

func (r reading) mustEqual(t *testing.T, other reading, what string) {
	var counts []string
	for _, kind := range []string{"paragraphs", "headings", "items", "cells", "images", "notes", "comments", "changes"} {
		a, b := append(r[kind], "(the end)"), append(other[kind], "(the end)")
		if counts = append(counts, fmt.Sprint(len(r[kind]), " ", kind)); len(r[kind]) == 0 {
			t.Errorf("%s: there are no %s", what, kind)
		} else if !slices.Equal(a, b) {
			i := 0
			for a[i] == b[i] {
				i++
			}
			t.Errorf("%s: %s differ at %d:\nbefore %q\nafter  %q", what, kind, i, a[i], b[i])
		}
	}
	if len(r["notes"]) > 0 && len(r["notes"][0]) < 20 {
		t.Errorf("%s: the notes have no text", what)
	}
	t.Logf("%s: %d characters, %s", what, len(strings.Join(r["paragraphs"], "")), strings.Join(counts, ", "))
}

func readWithPandoc(t *testing.T, file string) reading {
	var tree struct{ Blocks any }
	json.Unmarshal(runProgram(t, "pandoc", "--track-changes=all", "-t", "json", file), &tree)
	r := reading{}
	r.pandoc(tree.Blocks)
	slices.Sort(r["comments"]) // those of one paragraph start at the same place, in no particular order
	return r
}

// pandoc walks Pandoc's tree, and returns the text in it, with signs for its formatting.
func (r reading) pandoc(node any) (text string) {
	if list, ok := node.([]any); ok {
		for _, inner := range list {
			text += r.pandoc(inner)
		}
		return text
	}
	element, _ := node.(map[string]any)
	content, _ := element["c"].([]any)
	switch kind, _ := element["t"].(string); kind {
	case "Str":
		return element["c"].(string)
	case "Space", "SoftBreak", "LineBreak":
		return " "
	case "Para", "Plain":
		text = r.pandoc(content)
		r.add("paragraphs", text)
	case "Header":
		r.add("headings", fmt.Sprint(content[0], " ", r.pandoc(content[2])))
	case "BulletList", "OrderedList":
		if kind == "OrderedList" {
			kind, content = fmt.Sprint(content[0].([]any)[0]), content[1].([]any)
		}
		for _, item := range content {
			r.add("items", kind+" "+r.pandoc(item))
		}
	case "Table":
		before := len(r["paragraphs"])
		r.pandoc(content[3:])
		r["cells"] = append(r["cells"], r["paragraphs"][before:]...)
	case "Image":
		r.add("images", r.pandoc(content[1]))
	case "Note":
		r.add("notes", r.pandoc(content))
		return "^"
	case "Link":
		return fmt.Sprint("[", r.pandoc(content[1]), content[2], "]")
	case "Span":
		return r.pandocSpan(content[0].([]any), r.pandoc(content[1]))
	case "Emph", "Strong", "Strikeout", "Superscript", "Subscript", "SmallCaps":
		return kind + "(" + r.pandoc(content) + ")"
	default:
		return r.pandoc(content)
	}
	return text
}

func (r reading) pandocSpan(attributes []any, text string) string {
	class := fmt.Sprint(attributes[1])
	who := slices.DeleteFunc(attributes[2].([]any), func(pair any) bool { return pair.([]any)[0] == "id" })
	switch {
	case class == "[comment-start]":
		r.add("comments", fmt.Sprintf("in paragraph %05d %v %s", len(r["paragraphs"]), who, text))
		return "{"
	case class == "[comment-end]":
		return text + "}"
	case strings.Contains(class, "insertion") || strings.Contains(class, "deletion"):
		r.add("changes", fmt.Sprint(class, who, text))
		return class + "(" + text + ")"
	}
	return text
}

func readWithLibreOffice(t *testing.T, file string) reading {
	libreOffice(t, "fodt", file, "flat")
	decoder := xml.NewDecoder(bytes.NewReader(apitest.Must(os.ReadFile("flat/" + strings.TrimSuffix(file, "docx") + "fodt"))))
	r := reading{}
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == "body" {
			r.openDocument(decoder, 0)
		}
	}
	return r
}

var (
	openDocumentKinds = map[string]string{
		"p": "paragraphs", "h": "headings", "table-cell": "cells", "frame": "images",
		"note": "notes", "annotation": "comments", "insertion": "changes", "deletion": "changes",
	}
	openDocumentSigns = map[string]string{
		"s": " ", "tab": " ", "line-break": " ", "frame": "[]", "note": "^", "annotation": "{", "annotation-end": "}",
		"change-start": "<", "change-end": ">", "change": "<>",
	}
)

// openDocument reads up to the end of an element, and returns the text in it, with signs for what is anchored there.
func (r reading) openDocument(decoder *xml.Decoder, listDepth int) string {
	var text strings.Builder
	for {
		switch token := apitest.Must(decoder.Token()).(type) {
		case xml.CharData:
			if len(bytes.TrimSpace(token)) > 0 || !bytes.Contains(token, []byte("\n")) {
				text.Write(token)
			}
		case xml.EndElement:
			return text.String()
		case xml.StartElement:
			name, depth := token.Name.Local, listDepth
			if name == "list" {
				depth++
			}
			inner := r.openDocument(decoder, depth)
			if name == "p" && depth > 0 {
				r.add("items", fmt.Sprint(depth, " ", inner))
			}
			if kind := openDocumentKinds[name]; kind != "" && strings.TrimSpace(inner) != "" {
				r.add(kind, name+" "+inner)
			}
			if sign, ok := openDocumentSigns[name]; ok {
				inner = sign
			} else if name == "binary-data" {
				inner = fmt.Sprint(len(inner), " bytes ")
			}
			text.WriteString(inner)
		}
	}
}
