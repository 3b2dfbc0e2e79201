package docx

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A style is a named style, with what it takes from those that it is based on.
type style struct {
	id      string
	name    string
	role    role
	level   int                 // of a heading
	inherit map[string]*element // its properties for paragraphs and runs, by name
	formats bool                // it sets some of those for runs, if only in a part of a table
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
	{"pPr", "numPr"}, {"pPr", "outlineLvl"}, {"pPr", "bidi"},
	{"rPr", "bCs"}, {"rPr", "iCs"}, {"rPr", "rtl"}, {"rPr", "cs"}, {"rPr", "position"}, {"rPr", "rFonts"}, {"rPr", "vanish"}, {"rPr", "caps"},
	{"rPr", "b"}, {"rPr", "i"}, {"rPr", "u"}, {"rPr", "strike"}, {"rPr", "dstrike"}, {"rPr", "smallCaps"}, {"rPr", "vertAlign"},
}

// readStyles returns the styles by their ids, and that of a paragraph which names none.
func readStyles(root *element) (_ map[string]style, plain style) {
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
		for _, properties := range e.outermost("rPr") {
			for _, p := range inherited {
				s.formats = s.formats || p.name != "rFonts" && properties.child(p.name).on()
			}
		}
		defined[e.attr("styleId")] = definition{s, e.child("basedOn").val()}
	}
	styles := map[string]style{}
	for id, d := range defined {
		s := style{id: id, name: d.name, inherit: map[string]*element{}}
		const longestChain = 20 // a chain may be a loop
		for i, ok := 0, true; ok && i < longestChain; i++ {
			s.formats = s.formats || d.formats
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
	plain.inherit = map[string]*element{}
	ofParagraphs := []style{plain}
	for _, e := range root.all() {
		if e.name == "style" && e.attr("type") == "paragraph" {
			ofParagraphs = append(ofParagraphs, styles[e.attr("styleId")])
			if isDefault := e.attr("default"); isDefault == "1" || isDefault == "true" {
				plain.inherit = styles[e.attr("styleId")].inherit
			}
		}
	}
	for _, p := range inherited {
		if value := root.child("docDefaults", p.group+"Default", p.group, p.name); value != nil {
			for _, s := range ofParagraphs {
				s.inherit[p.name] = cmp.Or(s.inherit[p.name], value)
			}
		}
	}
	return styles, plain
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
	checked   bool
	continues bool // it is not the item's first paragraph
}

// plainNumber matches the ways to show a number that say no more than "1." does.
var plainNumber = regexp.MustCompile(`^[(\[]?%(\d)[.)\]:]?\s*$`)

// plainBullet matches those that say no more than a dot does: dashes, shapes, arrowheads, and a symbol font's other than ticks and crosses.
var plainBullet = regexp.MustCompile(`^[-–—*o·•‣⁃∙⋅§Ø❖➢-➤■-◿\x{f000}-\x{f0fa}]?$`)

// next counts a paragraph with some numbering properties and a style. It returns nil if it is in no list, and what to
// list if a manuscript cannot show its number as Word does.
func (n *numbering) next(own *element, s style) (it *item, loss string) {
	get := func(name string) *element { return cmp.Or(own.child(name), s.inherit["numPr"].child(name)) }
	it = &item{list: get("numId").val(), level: levelOf(get("ilvl"), "val"), typ: "bulletList"}
	l := n.lists[it.list]
	if l == nil {
		return nil, ""
	}
	if i := slices.IndexFunc(l.levels[:], func(e *element) bool { return e.child("pStyle").val() == s.id }); own == nil && i >= 0 {
		it.level = i
	}
	level := l.levels[it.level]
	format, shown := level.find("numFmt").val(), level.child("lvlText").val()
	it.number = n.count(l, it.level)
	switch plain := plainNumber.FindStringSubmatch(shown); {
	case format == "none" && strings.TrimSpace(plainNumber.ReplaceAllString(shown, "")) == "":
		return nil, ""
	case format == "none":
		return nil, fmt.Sprintf("the words in automatic numbers, as in %.40q, were left out", shown)
	case format == "bullet" && strings.Trim(shown, blankBullet+"\uf020") == "" && level.child("lvlText") != nil && level.child("lvlPicBulletId") == nil: // LibreOffice writes a symbol font's space
		it.continues = true
	case shown == uncheckedBullet || shown == checkedBullet:
		it.list, it.typ, it.checked = "", "taskList", shown == checkedBullet
	case format == "bullet" && !plainBullet.MatchString(shown):
		loss = fmt.Sprintf("the bullet %.40q became a plain one", shown)
	case format != "bullet" && level != nil:
		it.typ, it.format = "orderedList", numberFormats[format]
		const lastLetter = 27 // "aa"; Word goes on with "bb", and HTML with "ab"
		if it.format == "" && format != "decimal" && format != "" || strings.EqualFold(it.format, "a") && it.number > lastLetter {
			loss = fmt.Sprintf("automatic numbers of the kind %.40q are counted in another way", format)
		} else if shown != "" && (plain == nil || plain[1] != strconv.Itoa(it.level+1)) {
			loss = fmt.Sprintf("automatic numbers of the form %.40q became plain numbers", strings.ReplaceAll(shown, "%", ""))
		}
	}
	return it, loss
}

// count returns the number of a list's next item at a level.
func (n *numbering) count(l *list, level int) int {
	if n.counters[l.definition] == nil {
		n.counters[l.definition] = new([bodyLevel]int)
	}
	next := n.counters[l.definition] // one more than the next number, or 0 before the first
	if restart := l.restartAt[level]; restart != nil {
		next[level] = restart.number("val", 1) + 1
		l.restartAt[level] = nil
	} else if next[level] == 0 {
		next[level] = l.levels[level].child("start").number("val", 1) + 1
	}
	for outer := range level { // an item with none above it uses up that one's first number
		next[outer] = cmp.Or(next[outer], l.levels[outer].child("start").number("val", 1)+2)
	}
	for inner := level + 1; inner < bodyLevel; inner++ {
		if level < l.levels[inner].child("lvlRestart").number("val", inner) {
			next[inner] = 0
		}
	}
	next[level]++
	return next[level] - 2
}
