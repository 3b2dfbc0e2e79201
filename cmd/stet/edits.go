package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/stetsync/stet/internal/api"
)

func init() {
	var suggest bool
	// --suggest lets a writer review the changes. It is off because somebody then has to settle each. Turn it on for
	// changes that are not the writer's own word. See journal/small-edits.md.
	remoteCommand(&cobra.Command{
		Use:   "edit NAME FILE",
		Short: "Change some words by quoting them, or settle suggestions",
		Long: `Make up to 64 edits, which a file lists as JSON, or with - the standard input. One that does not fit the present
text is skipped. They have three shapes:

  {"prefix": "She will ", "quote": "recieve", "suffix": " it.", "replace": "receive"}
  {"suggestion": "ID", "offset": 120, "append": " and then"}
  {"suggestion": "ID", "verdict": "accept"}`,
		Example: `  echo '[{"quote": "recieve", "replace": "receive"}]' | stet edit novel - --suggest`,
		Args:    cobra.ExactArgs(2),
	}, func(r *remote, args []string) error { return edit(r, args[0], args[1], suggest) }).
		Flags().BoolVar(&suggest, "suggest", false, "make the replacements as tracked changes")

	remoteCommand(&cobra.Command{Use: "outline NAME", Short: "List a manuscript's headings", Args: cobra.ExactArgs(1)}, outline)
	remoteCommand(&cobra.Command{Use: "suggestions NAME", Short: "List a manuscript's tracked changes", Args: cobra.ExactArgs(1)}, listSuggestions)
	remoteCommand(&cobra.Command{
		Use:   "changes [CURSOR]",
		Short: "List the manuscripts that have changed since an earlier call",
		Args:  cobra.MaximumNArgs(1),
	}, listChanges)
}

func edit(r *remote, name, file string, suggest bool) error {
	in, err := openInput(r.Command, file)
	if err != nil {
		return err
	}
	defer in.Close()
	body, list := api.Editing{Suggest: suggest}, json.NewDecoder(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
	list.DisallowUnknownFields()
	if err := list.Decode(&body.Edits); err != nil {
		return fmt.Errorf("%s is not a JSON list of edits (%v); `stet edit --help` has their shapes", file, err)
	} else if list.More() {
		return fmt.Errorf("%s goes on after its list of edits; give one list", file)
	}
	var answer struct {
		api.Edited
		Repeated bool `json:"repeated,omitempty"`
	}
	if err := r.callOnce(http.MethodPost, manuscriptPath(name)+"/edits", body, &answer); err != nil {
		return err
	}
	answer.Repeated = r.answered.Get(api.RepeatedHeader) == "true"
	return r.print(answer, func(w io.Writer) {
		for _, result := range answer.Results {
			fmt.Fprintln(w, strings.TrimSpace(string(result.Status)+" "+result.Suggestion))
		}
		if answer.Repeated {
			fmt.Fprintln(r.ErrOrStderr(), wasRepeated)
		}
	})
}

func outline(r *remote, args []string) error {
	var answer api.Outline
	if err := r.call(http.MethodGet, manuscriptPath(args[0])+"/outline", nil, &answer); err != nil {
		return err
	}
	return r.print(answer, func(w io.Writer) {
		fmt.Fprintln(w, "FROM\tTO\tTITLE")
		for _, s := range answer.Sections {
			fmt.Fprintf(w, "%d\t%d\t%s%q\n", s.From, s.To, strings.Repeat("  ", s.Level-1), s.Title)
		}
	})
}

func listSuggestions(r *remote, args []string) error {
	var answer api.Suggestions
	if err := r.call(http.MethodGet, manuscriptPath(args[0])+"/suggestions", nil, &answer); err != nil {
		return err
	}
	return r.print(answer, func(w io.Writer) {
		fmt.Fprintln(w, "ID\tAT\tAUTHOR\tDELETES\tINSERTS")
		for _, s := range answer.Suggestions {
			fmt.Fprintf(w, "%s\t%d\t%q\t%.40q\t%.40q\n", s.ID, s.At, s.Author, s.Deleted, s.Inserted)
		}
	})
}

func listChanges(r *remote, args []string) error {
	all := api.Feed{Changes: []api.Changed{}, Cursor: append(args, "")[0], HasMore: true}
	for all.HasMore {
		var page api.Feed
		if err := r.call(http.MethodGet, "changes?cursor="+url.QueryEscape(all.Cursor), nil, &page); err != nil {
			return err
		}
		page.Changes = append(all.Changes, page.Changes...)
		all = page
	}
	return r.print(all, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tREVISION")
		for _, c := range all.Changes {
			fmt.Fprintf(w, "%s\t%d%s\n", c.Manuscript, c.Revision, map[bool]string{true: " (deleted)"}[c.Deleted])
		}
		fmt.Fprintln(w, "\nGo on with: stet changes", all.Cursor)
	})
}
