package docx

import (
	"cmp"
	"strconv"
	"strings"
	"unicode"
)

// A style is a named style, with what it takes from those that it is based on.
type style struct {
	name    string
	role    role
	level   int                 // of a heading
	inherit map[string]*element // its properties for paragraphs and runs, by name
}

// A role is what a style means for the structure.
type role int

const (
	customRole role = iota // none, but its name is kept
	bodyRole
	headingRole
	quoteRole
	codeRole
	linkRole
)

// roles has the built-in styles of Word, LibreOffice and Pandoc, by their names in lower case.
var roles = func() map[string]role {
	all := map[string]role{}
	for role, names := range map[role]string{
		bodyRole: "normal,standard,body text,text body,first paragraph,compact,list paragraph,list,list bullet,list number," +
			"footnote text,footnote,endnote text,endnote,table contents,table heading,no spacing,normal (web),frame contents," +
			"figure,captioned figure,horizontal line",
		quoteRole: "quote,intense quote,block text,block quotation,quotations,footnote block text",
		codeRole:  "source code,preformatted text,html preformatted,verbatim char,source text,html code",
		linkRole:  "hyperlink,internet link,followedhyperlink,visited internet link",
	} {
		for name := range strings.SplitSeq(names, ",") {
			all[name] = role
		}
	}
	return all
}()

// inherited are the properties that are taken from a style.
var inherited = []struct{ group, name string }{
	{"pPr", "numPr"}, {"pPr", "outlineLvl"},
	{"rPr", "b"}, {"rPr", "i"}, {"rPr", "u"}, {"rPr", "strike"}, {"rPr", "dstrike"}, {"rPr", "smallCaps"}, {"rPr", "vertAlign"},
}

// readStyles returns the styles by their ids.
func readStyles(root *element) map[string]style {
	type definition struct {
		style
		basedOn string
	}
	defined := map[string]definition{}
	for _, e := range root.all() {
		if e.name != "style" {
			continue
		}
		s := style{name: e.child("name").val(), inherit: map[string]*element{}}
		for _, p := range inherited {
			if value := e.child(p.group, p.name); value != nil {
				s.inherit[p.name] = value
			}
		}
		defined[e.attr("styleId")] = definition{s, e.child("basedOn").val()}
	}
	styles := map[string]style{}
	for id, d := range defined {
		s := style{name: d.name, inherit: map[string]*element{}}
		const longestChain = 20 // a chain may be a loop
		for i, ok := 0, true; ok && i < longestChain; i++ {
			for name, value := range d.inherit {
				s.inherit[name] = cmp.Or(s.inherit[name], value)
			}
			// A style that is based on the body's is still one of the writer's own.
			if role := roles[strings.ToLower(d.name)]; s.role == customRole && (i == 0 || role != bodyRole) {
				s.role = role
			}
			d, ok = defined[d.basedOn]
		}
		s.level = s.inherit["outlineLvl"].number("val", bodyLevel) + 1
		if digit, ok := strings.CutPrefix(strings.ToLower(s.name), "heading "); ok {
			s.level, _ = strconv.Atoi(digit)
		} else if strings.EqualFold(s.name, "title") {
			s.level = 1
		}
		if 1 <= s.level && s.level <= bodyLevel {
			s.role = headingRole
		}
		styles[id] = s
	}
	return styles
}

// bodyLevel is the outline level of text that is no heading, and also the number of levels in a list.
const bodyLevel = 9

// The bullets that have a meaning. Pandoc uses the same.
const (
	uncheckedBullet = "☐"
	checkedBullet   = "☒"
	blankBullet     = " " // for an item's paragraphs after its first
)

// numberFormats gives an ordered list's type by Word's name for it.
var numberFormats = map[string]string{"lowerLetter": "a", "upperLetter": "A", "lowerRoman": "i", "upperRoman": "I"}

// A numbering counts the items of a file's lists.
type numbering struct {
	lists    map[string]*list // by numId
	counters map[string]*[bodyLevel]int
}

// A list is what a paragraph's numId refers to. Lists with the same definition share their counters.
type list struct {
	definition string
	levels     [bodyLevel]*element
	restartAt  [bodyLevel]*element // until it has been used
}

func readNumbering(root *element) *numbering {
	n := &numbering{lists: map[string]*list{}, counters: map[string]*[bodyLevel]int{}}
	definitions := map[string][bodyLevel]*element{}
	// A list style has one definition. Others may hold nothing but that style's name.
	ofStyle, styleUsed := map[string]string{}, map[string]string{}
	for _, e := range root.all() {
		if e.name == "abstractNum" {
			var levels [bodyLevel]*element
			for _, level := range e.children {
				if level.name == "lvl" {
					levels[levelOf(level, "ilvl")] = level
				}
			}
			id := e.attr("abstractNumId")
			definitions[id], styleUsed[id] = levels, e.child("numStyleLink").val()
			if style := e.child("styleLink").val(); style != "" {
				ofStyle[style] = id
			}
		}
	}
	for _, e := range root.all() {
		if e.name != "num" {
			continue
		}
		id := e.child("abstractNumId").val()
		l := &list{definition: cmp.Or(ofStyle[styleUsed[id]], id)}
		l.levels = definitions[l.definition]
		for _, override := range e.children {
			if i := levelOf(override, "ilvl"); override.name == "lvlOverride" {
				l.levels[i] = cmp.Or(override.child("lvl"), l.levels[i])
				l.restartAt[i] = override.child("startOverride")
			}
		}
		n.lists[e.attr("numId")] = l
	}
	return n
}

func levelOf(e *element, attr string) int { return min(max(e.number(attr, 0), 0), bodyLevel-1) }

// An item says where a paragraph stands in a list.
type item struct {
	list      string // its id
	typ       string // bulletList, orderedList or taskList
	level     int
	number    int
	format    string // of the number
	hasWords  bool   // beside the number
	checked   bool
	continues bool // it is not the item's first paragraph
}

// next counts a paragraph with some numbering properties, and returns nil if it is in no list.
func (n *numbering) next(properties *element) *item {
	it := &item{list: properties.child("numId").val(), level: levelOf(properties.child("ilvl"), "val"), typ: "bulletList"}
	l := n.lists[it.list]
	if l == nil {
		return nil
	}
	level := l.levels[it.level]
	switch format, bullet := level.child("numFmt").val(), level.child("lvlText").val(); {
	case format == "none":
		return nil
	case format == "bullet" && bullet == blankBullet:
		it.continues = true
		return it
	case bullet == uncheckedBullet || bullet == checkedBullet:
		it.list = ""
		it.typ = "taskList"
		it.checked = bullet == checkedBullet
	case format != "bullet" && level != nil:
		it.typ, it.format = "orderedList", numberFormats[format]
		it.hasWords = strings.ContainsFunc(bullet, unicode.IsLetter)
	}
	if n.counters[l.definition] == nil {
		n.counters[l.definition] = new([bodyLevel]int)
	}
	next := n.counters[l.definition] // one more than the next number, or 0 before the first
	if restart := l.restartAt[it.level]; restart != nil {
		next[it.level] = restart.number("val", 1) + 1
		l.restartAt[it.level] = nil
	} else if next[it.level] == 0 {
		next[it.level] = level.child("start").number("val", 1) + 1
	}
	it.number = next[it.level] - 1
	next[it.level]++
	clear(next[it.level+1:])
	return it
}
