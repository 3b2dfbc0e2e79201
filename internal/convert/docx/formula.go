package docx

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/stetsync/stet/blocks"
)

// A formula is written on one line, as a calculator takes it: ½ · 10³ is (1/2)·10^3.

// formulaForms say how to write each construct. Each part is in brackets unless it is one number or letter, and is left
// out with its sign if it is empty.
var formulaForms = map[string][]struct{ sign, part string }{
	"f":       {{"", "num"}, {"/", "den"}},
	"sSup":    {{"", "e"}, {"^", "sup"}},
	"sSub":    {{"", "e"}, {"_", "sub"}},
	"sSubSup": {{"", "e"}, {"_", "sub"}, {"^", "sup"}},
	"sPre":    {{"_", "sub"}, {"^", "sup"}, {" ", "e"}},
	"limLow":  {{"", "e"}, {"_", "lim"}},
	"limUpp":  {{"", "e"}, {"^", "lim"}},
	"nary":    {{"_", "sub"}, {"^", "sup"}, {" ", "e"}},
}

var (
	isSimple      = regexp.MustCompile(`^(\d+([.,]\d+)?|[^\pN]|lim|max|min|log)$`).MatchString
	startsOperand = regexp.MustCompile(`^[\pL\pN]`).MatchString
)

// formula reads the parts of one, with their tracked changes. Those may be around its runs or within them.
func (s *story) formula(parent *element, in *inline) {
	parts := slices.DeleteFunc(slices.Clone(parent.all()), func(e *element) bool { return strings.HasSuffix(e.name, "Pr") })
	for i, e := range parts {
		switch {
		case s.commentMark(e), s.labels.mark(e):
		case changeTypes[e.name] != "":
			s.formula(e, in.with(blocks.Mark{Type: changeTypes[e.name], Attrs: changeAttrs(e)}))
		case e.name == "t", e.name == "delText", e.name == "sym", specialCharacters[e.name] != "":
			s.add(blocks.Text(s.characters(e, "")), in, nil)
		case e.name == "br", e.name == "cr":
			s.add(blocks.New("hardBreak"), in, nil)
		case e.name == "p": // of a text box
			s.add(blocks.New("hardBreak"), in, nil)
			s.formula(e, in)
		case e.name == "footnoteReference", e.name == "endnoteReference":
			s.note(e, in)
		case e.child("e") != nil, e.name == "f", e.name == "m":
			s.construct(e, len(parts) > 1, in)
			if i+1 < len(parts) && formulaForms[e.name] != nil && e.name != "f" && startsOperand(textIn(parts[i+1])) {
				s.add(blocks.Text(" "), in, nil) // or that would join the power
			}
		default:
			s.formula(e, in)
		}
	}
}

// construct writes a fraction, a power or the like. One that is unknown is written as a function of its parts.
func (s *story) construct(e *element, amongOthers bool, in *inline) {
	properties, signs := e.child(e.name+"Pr"), in
	for _, change := range properties.child("ctrlPr").outermost("ins", "del") {
		signs = signs.with(blocks.Mark{Type: changeTypes[change.name], Attrs: changeAttrs(change)})
	}
	write := func(sign string) { s.add(blocks.Text(sign), signs, nil) }
	char := func(name, usual string) string {
		if chosen := properties.child(name); chosen != nil {
			return chosen.val()
		}
		return usual
	}
	list := func(parent *element, open, between, end string) {
		write(open)
		for i, part := range slices.DeleteFunc(slices.Clone(parent.all()), func(p *element) bool { return p == properties }) {
			if i > 0 {
				write(between)
			}
			s.formula(&element{children: []*element{part}}, in)
		}
		write(end)
	}
	operand := func(sign string, part *element) {
		words := textIn(part)
		if words == "" {
			return
		}
		write(sign)
		if only := part.all()[0]; isSimple(words) && only.name == "r" || len(part.children) == 1 && only.name == "d" {
			s.formula(part, in)
		} else {
			list(&element{children: []*element{part}}, "(", "", ")")
		}
	}
	switch form := formulaForms[e.name]; {
	case e.name == "d":
		list(e, char("begChr", "("), char("sepChr", "|"), char("endChr", ")"))
	case e.name == "func":
		s.formula(e.child("fName"), in)
		operand(" ", e.child("e"))
	case e.name == "rad":
		write("√")
		if textIn(e.child("deg")) != "" {
			list(&element{children: []*element{e.child("deg")}}, "[", "", "]")
		}
		list(&element{children: []*element{cmp.Or(e.child("e"), &element{})}}, "(", "", ")")
	case e.name == "acc":
		operand("", e.child("e"))
		write(char("chr", "\u0302"))
	case e.name == "box":
		s.formula(e, in)
	case e.name == "m", e.name == "eqArr":
		list(e, "[", "; ", "]")
	case e.name == "mr":
		list(e, "", ", ", "")
	case form == nil:
		list(e, e.name+"(", ", ", ")")
	default:
		bracketed := amongOthers && (e.name == "f" || e.name == "nary")
		if bracketed {
			write("(")
		}
		if e.name == "nary" {
			write(char("chr", "∫"))
		}
		for _, part := range form {
			if part.sign == "/" && char("type", "") == "noBar" {
				part.sign = "¦"
			}
			operand(part.sign, e.child(part.part))
		}
		if bracketed {
			write(")")
		}
	}
}

func textIn(e *element) string {
	var text strings.Builder
	for _, t := range e.outermost("t", "delText", "sym") {
		text.WriteString(cmp.Or(t.text, "?"))
	}
	return text.String()
}
