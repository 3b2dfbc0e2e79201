package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
)

func init() {
	remoteCommand(&cobra.Command{
		Use:     "list [PREFIX]",
		Short:   "List the manuscripts that the token may read",
		Example: "  stet list novel/",
		Args:    cobra.MaximumNArgs(1),
	}, list).Flags().Bool("trashed", false, "list those in the trash, with when each will be erased")

	remoteCommand(&cobra.Command{
		Use:   "create NAME",
		Short: "Create an empty manuscript",
		Long:  "Create an empty manuscript. Laptops create one simply by opening it, unless it has been deleted.",
		Args:  cobra.ExactArgs(1),
	}, func(r *remote, args []string) error { return r.describe(http.MethodPut, manuscriptPath(args[0])) })

	remoteCommand(&cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a manuscript and its comments",
		Long: "Delete a manuscript, its comments and its versions, for good. Laptops stop syncing it and keep their\n" +
			"copies, with any words that they had not yet sent. None of those pass into a new manuscript of that name.\n" +
			"On a terminal it asks first, and offers \"stet trash\".",
		Args: cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		if yes, _ := r.Flags().GetBool("yes"); !yes && isAttended(r.Command) {
			if toTrash, err := askBeforeErasing(r.InOrStdin(), r.ErrOrStderr(), args[0]); err != nil {
				return err
			} else if toTrash {
				return trash(r, args[0])
			}
		}
		if err := r.change(http.MethodDelete, manuscriptPath(args[0]), nil, nil); err != nil {
			return err
		}
		if r.answered.Get(api.AbsentHeader) != "" {
			return r.print(map[string]string{"barred": args[0]}, func(w io.Writer) {
				fmt.Fprintf(w, "There is no manuscript %q, so none was deleted. No laptop can bring one back under that name now.\n", args[0])
			})
		}
		return r.print(map[string]string{"deleted": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "Deleted %q.\n", args[0]) })
	}).Flags().BoolP("yes", "y", false, "do not ask")

	remoteCommand(&cobra.Command{
		Use:   "stat NAME",
		Short: "Show a manuscript's storage and pins",
		Long: "Show a manuscript's storage and pins. Each laptop that may edit pins the last cut that it saw, and an old\n" +
			"pin keeps some history stored. \"stet retire\" releases that of a laptop that will not return.",
		Args: cobra.ExactArgs(1),
	}, func(r *remote, args []string) error { return r.describe(http.MethodGet, manuscriptPath(args[0])) })

	remoteCommand(&cobra.Command{
		Use:   "cut NAME",
		Short: "Discard a manuscript's dead text now",
		Long:  "Take a cut now, and wait until its snapshot is saved. Cuts also happen by themselves. None changes how the text reads.",
		Args:  cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		return r.describe(http.MethodPost, manuscriptPath(args[0])+"/cut")
	})

	// --all also clears up after a hostile commenter who wrote threads, or whose threads are too heavy to read. It is
	// off because it takes honest comments off too. Turn it on if the plain command is not enough. The gain was not
	// measured. See journal/bugs/KN1-a-commenter-freezes-a-book.md and docs/operating.md.
	var all bool
	remoteCommand(&cobra.Command{
		Use:   "uncomment NAME",
		Short: "Take off the comments that have no thread, or all of them",
		Long: "Clear up after a hostile commenter. Revoke their token and retire their laptops first. The text and the threads\n" +
			"stay, and a version from just before keeps the comments.",
		Args: cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		return uncomment(r, args[0], all)
	}).Flags().BoolVar(&all, "all", false, "take off those that have a thread too")
}

func uncomment(r *remote, name string, all bool) error {
	var total api.Uncommented
	_, stop := showProgress(r.Command, "taking comments off")
	defer stop()
	for more := true; more; more = total.Left > 0 {
		var step api.Uncommented
		if err := r.change(http.MethodPost, fmt.Sprint(manuscriptPath(name), "/uncomment?all=", all), nil, &step); err != nil {
			return err
		}
		total = api.Uncommented{Removed: total.Removed + step.Removed, Left: step.Left, Before: cmp.Or(total.Before, step.Before)}
	}
	stop()
	return r.print(total, func(w io.Writer) {
		fmt.Fprintf(w, "Comments were taken off in %d places.\n", total.Removed)
		if total.Before > 0 {
			fmt.Fprintf(w, "Version %d has them.\n", total.Before)
		}
	})
}

// plain makes a name that somebody else chose safe for a terminal.
func plain(name string) string {
	if strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Sprintf("%q", name)
	}
	return cmp.Or(name, "-")
}

func list(r *remote, args []string) error {
	all := api.Page{Manuscripts: []api.Listed{}}
	_, stop := showProgress(r.Command, "listing")
	defer stop()
	query, when := url.Values{"prefix": args, "limit": {"1000"}}, "CHANGED"
	if trashed, _ := r.Flags().GetBool("trashed"); trashed {
		query.Set("trashed", "true")
		when = "ERASED AT"
	}
	for {
		var page api.Page
		if err := r.call(http.MethodGet, "manuscripts?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		all.Manuscripts = append(all.Manuscripts, page.Manuscripts...)
		if page.Next == "" {
			break
		}
		query.Set("after", page.Next)
	}
	stop()
	return r.print(all, func(w io.Writer) {
		fmt.Fprintf(w, "NAME\tACCESS\tSTORED\tVERSIONS\t%s\tTITLE\n", when)
		for _, m := range all.Manuscripts {
			changed := "-"
			if at := cmp.Or(m.EraseTime, m.Changed); !at.IsZero() {
				changed = at.Local().Format(time.DateTime)
			}
			fmt.Fprintf(w, "%s\t%v\t%s\t%s\t%s\t%s\n", plain(m.Name), m.Level, byteSize(int64(m.Stored)), byteSize(int64(m.VersionBytes)), changed, plain(m.Title))
		}
	})
}

// describe makes a call that is answered with a manuscript's storage and pins.
func (r *remote) describe(method, path string) error {
	var m api.Manuscript
	_, stop := showProgress(r.Command, "waiting for the manuscript's owner")
	call := r.call
	if method == http.MethodPut || method == http.MethodDelete {
		call = r.change
	}
	err := call(method, path, nil, &m)
	stop()
	if err != nil {
		return err
	}
	return r.print(m, func(w io.Writer) {
		fmt.Fprintf(w, "Manuscript\t%s\n", plain(m.Name))
		if m.Title != "" {
			fmt.Fprintf(w, "Title\t%s\n", plain(m.Title))
		}
		for _, key := range slices.Sorted(maps.Keys(m.Metadata)) {
			fmt.Fprintf(w, "Metadata\t%s=%s\n", plain(key), plain(m.Metadata[key]))
		}
		fmt.Fprintf(w, "Stored\t%s\n", byteSize(int64(m.Stored)))
		fmt.Fprintf(w, "Versions\t%d, taking %s more\n", m.Versions, byteSize(int64(m.VersionBytes)))
		fmt.Fprintf(w, "Images\t%d, taking %s more\n", m.Images, byteSize(int64(m.ImageBytes)))
		if n := len(m.Samples); n > 0 {
			last := m.Samples[n-1]
			fmt.Fprintf(w, "At the last cut\t%s, of a history of %s\n", byteSize(int64(last.Stored)), byteSize(int64(last.Uncompacted)))
		}
		fmt.Fprintf(w, "Cuts\t%d\nEdits since\t%d\nLaptops online\t%d\n", m.Cut, m.Edits, m.Connected)
		if len(m.Pins) > 0 {
			fmt.Fprintln(w, "\nLAPTOP\tNAME\tPINS CUT\tSINCE\tCONNECTED")
		}
		for _, p := range m.Pins {
			fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\n", p.Laptop, plain(p.Name), p.Cut, p.Since.Local().Format(time.DateTime),
				map[bool]string{true: "yes", false: "no"}[p.Connected])
		}
	})
}
