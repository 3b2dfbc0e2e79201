package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/stetsync/stet/internal/conversion"
	"github.com/stetsync/stet/internal/convert"
	"github.com/stetsync/stet/internal/convert/document"
	"github.com/stetsync/stet/internal/edits"
	"github.com/stetsync/stet/internal/problem"
	"github.com/stetsync/stet/text"
)

// RangeHeader says which characters a part has, as FROM-TO.
const RangeHeader = "Stet-Range"

// An Outline lists a manuscript's sections.
type Outline struct {
	Sections []edits.Section `json:"sections"`
}

func (a *API) outline(r *request) error {
	var answer Outline
	if err := a.look(r, func(doc *text.Doc) error { answer.Sections = edits.Outline(doc); return nil }); err != nil {
		return err
	}
	return r.reply(http.StatusOK, answer)
}

var partParameters = []string{"section", "from", "to"}

// wantsPart reports whether an export is of less than the whole text.
func (r *request) wantsPart() bool { return slices.ContainsFunc(partParameters, r.URL.Query().Has) }

// part returns how to find the range that the query asks for.
func (r *request) part() (func(*text.Doc) (from, to int, _ error), error) {
	query := r.URL.Query()
	for name := range query {
		if name != "format" && !slices.Contains(partParameters, name) && (r.flag(name) || !slices.Contains(flags, name)) {
			return nil, fail(http.StatusBadRequest, "a part is read from the present text and names no version, so it cannot be asked for with %s", name)
		}
	}
	if query.Has("section") {
		if query.Has("from") || query.Has("to") {
			return nil, fail(http.StatusBadRequest, "give either section, or from and to")
		}
		return func(doc *text.Doc) (int, int, error) { return findSection(doc, query.Get("section")) }, nil
	}
	from, err := strconv.Atoi(cmp.Or(query.Get("from"), "0"))
	to, err2 := strconv.Atoi(cmp.Or(query.Get("to"), strconv.Itoa(math.MaxInt32)))
	if err != nil || err2 != nil || from < 0 || to < from {
		return nil, fail(http.StatusBadRequest, "from and to must be positions, in that order")
	}
	return func(doc *text.Doc) (int, int, error) {
		from, to := edits.WholeBlocks(doc, from, to)
		return from, to, nil
	}, nil
}

func findSection(doc *text.Doc, title string) (from, to int, _ error) {
	found := slices.DeleteFunc(edits.Outline(doc), func(s edits.Section) bool { return s.Title != title })
	if len(found) == 1 {
		return found[0].From, found[0].To, nil
	} else if len(found) == 0 {
		return 0, 0, &Error{Status: http.StatusNotFound, Code: problem.NoSection, Message: fmt.Sprintf("no heading reads %.200q; the outline lists those there are", title)}
	}
	var ranges []string
	for _, s := range found[:min(len(found), 20)] {
		ranges = append(ranges, fmt.Sprint(s.From, "-", s.To))
	}
	return 0, 0, fail(http.StatusConflict, "%d headings read %.200q; give from and to for one of %s", len(found), title, strings.Join(ranges, ", "))
}

// exportPart answers with some whole blocks.
func (a *API) exportPart(r *request, format *convert.Format) error {
	find, err := r.part()
	if err != nil {
		return err
	}
	file, size := new(document.Document), 0
	err = a.look(r, func(doc *text.Doc) error {
		from, to, err := find(doc)
		if err != nil {
			return err
		}
		r.w.Header().Set(RangeHeader, fmt.Sprint(from, "-", to))
		size = to - from
		file, err = conversion.PartOf(doc, from, to, format)
		return err
	})
	if err != nil {
		return err
	}
	return a.sendFile(r, needs{body: size, hasText: !format.HoldsThreads}, func() ([]byte, error) {
		body, err := a.render(r, format, file)
		if err == nil {
			r.describeFile(format, file)
		}
		return body, err
	})
}
