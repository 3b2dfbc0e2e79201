package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/versions"
)

func init() {
	group := &cobra.Command{
		Use:   "versions",
		Short: "List, name, compare, restore and erase a manuscript's versions",
		Long: "A version is a stored reading of a manuscript. Named ones are kept until they are erased. The service also\n" +
			"keeps one for 30 days from just before each large deletion, import, restore or merge by paragraphs.",
		Example: "  stet versions save novel 'Sent to the publisher'\n  stet versions list novel\n" +
			"  stet versions diff novel 3\n  stet versions restore novel 3 --change 5f0c2a9e41d7b836",
	}
	root.AddCommand(group)
	add := func(cmd *cobra.Command, run func(r *remote, args []string) error) *cobra.Command {
		root.RemoveCommand(remoteCommand(cmd, run))
		group.AddCommand(cmd)
		return cmd
	}

	// --stored-only lists the versions of a stuck manuscript, since it reads no edits; the gain was not measured. It is
	// off because it misses the versions since the last cut. Turn it on before a discard. No journal entry covers it;
	// see docs/operating.md.
	var storedOnly bool
	listing := add(&cobra.Command{
		Use:   "list NAME",
		Short: "List the versions, newest first",
		Args:  cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		return listVersions(r, args, storedOnly)
	}).Flags()
	listing.Bool("hourly", false, "also list those from the end of each hour, if the service keeps history")
	listing.BoolVar(&storedOnly, "stored-only", false, "for a stuck manuscript: do not read the edits since its last cut, nor list versions of those")

	add(&cobra.Command{
		Use:   "save NAME LABEL",
		Short: "Keep the present text as a named version",
		Args:  cobra.ExactArgs(2),
	}, func(r *remote, args []string) error {
		return nameVersion(r, http.MethodPost, versionPath(args[0]), args[1])
	})

	add(&cobra.Command{
		Use:   "name NAME VERSION LABEL",
		Short: "Name or rename a version; an automatic one then no longer expires",
		Args:  cobra.ExactArgs(3),
	}, func(r *remote, args []string) error {
		return nameVersion(r, http.MethodPatch, versionPath(args[0], args[1]), args[2])
	})

	var format string
	add(&cobra.Command{
		Use:   "export NAME VERSION [FILE]",
		Short: "Write a version as Markdown, HTML or a Quill Delta",
		Args:  cobra.RangeArgs(2, 3),
	}, func(r *remote, args []string) error {
		return exportVersion(r, versionPath(args[0], args[1], "content"), format, append(args, "-")[2])
	}).Flags().StringVar(&format, "format", "", formatUsage)

	add(&cobra.Command{
		Use:   "diff NAME VERSION [OTHER]",
		Short: "Compare a version with another, or with the present",
		Long: "Show each passage that differs, with [-removed-], {+added+} and {~reformatted~} text, and text whose {#comments#}\n" +
			"or {?suggestions?} differ. Above each are its place and its id, for \"stet versions restore\" with --passage or --change.",
		Args: cobra.RangeArgs(2, 3),
	}, compareVersions)

	var passage string
	var changes []string
	var discard bool
	restore := add(&cobra.Command{
		Use:   "restore NAME VERSION",
		Short: "Make the manuscript, or one passage, read as it did in a version",
		Long:  "Restore by ordinary edits, which merge with what others are writing. A version from just before is kept.",
		Args:  cobra.ExactArgs(2),
	}, func(r *remote, args []string) error {
		return restoreVersion(r, args[0], args[1], passage, changes, discard)
	})
	restore.Flags().StringSliceVar(&changes, "change", nil, "only the changes with these ids, as \"stet versions diff\" shows them; refused if one has changed since")
	restore.Flags().StringVar(&passage, "passage", "", "only the characters FROM-TO of the version, as \"stet versions diff\" shows them")
	// --discard frees a stuck manuscript, since it never loads the text; the gain was not measured. It is off because
	// the present text is lost. Turn it on only for a stuck manuscript. See journal/limits.md.
	restore.Flags().BoolVar(&discard, "discard", false, "for a stuck manuscript: throw the present text away unread, keeping no version of it")

	add(&cobra.Command{
		Use:   "revert NAME VERSION",
		Short: "Take back the import or restore that followed a version, and keep all later work",
		Args:  cobra.ExactArgs(2),
	}, revertVersion).Flags().Bool("dry-run", false, "only say what would be done")

	// --all rids the disks of deleted text, whichever version has it; the gain was not measured. It is off because
	// named versions go too, for good. Turn it on when some text must go. See journal/versions.md and
	// docs/operating.md.
	var all bool
	add(&cobra.Command{
		Use:   "erase NAME (VERSION | --all)",
		Short: "Erase a version, or all of them, for good",
		Long: "Erase versions for good. Deleted text stays on the cluster's disks for as long as any version has it, so to\n" +
			"be rid of some text, delete it and then erase --all. That includes the versions of the manuscript's comments.",
		Args: cobra.RangeArgs(1, 2),
	}, func(r *remote, args []string) error {
		if all == (len(args) == 2) {
			return errors.New("give either a version's number or --all")
		}
		if err := r.change(http.MethodDelete, versionPath(args[0], args[1:]...), nil, nil); err != nil {
			return err
		}
		what := "every version"
		if !all {
			what = "version " + args[1]
		}
		return r.print(map[string]string{"erased": what}, func(w io.Writer) { fmt.Fprintf(w, "Erased %s of %q.\n", what, args[0]) })
	}).Flags().BoolVar(&all, "all", false, "erase every version, named ones too")
}

func versionPath(name string, rest ...string) string {
	path := manuscriptPath(name) + "/versions"
	for _, segment := range rest {
		path += "/" + strings.ReplaceAll(url.PathEscape(segment), ".", "%2E")
	}
	return path
}

var reasonLabels = map[versions.Reason]string{
	versions.Deletion: "(before a large deletion)",
	versions.Gathered: "(with the words of many deletions)",
	versions.Import:   "(before an import)",
	versions.Restore:  "(before a restore)",
	versions.Fallback: "(before a merge by paragraphs)",
	versions.Hour:     "(at the end of an hour)",
	versions.Export:   "(as exported)",
}

func listVersions(r *remote, args []string, storedOnly bool) error {
	var list api.Versions
	hourly, _ := r.Flags().GetBool("hourly")
	if err := r.call(http.MethodGet, fmt.Sprint(versionPath(args[0]), "?stored_only=", storedOnly, "&hourly=", hourly), nil, &list); err != nil {
		return err
	}
	return r.print(list, func(w io.Writer) {
		if len(list.Versions) == 0 {
			fmt.Fprintf(w, "%q has no versions.\n", args[0])
			return
		}
		fmt.Fprintln(w, "VERSION\tNAME\tBY\tSTORED AT\tKEPT UNTIL\tCHARACTERS\tSIZE\tEDITED BY")
		for _, v := range list.Versions {
			name, until := v.Name, "erased"
			if v.Reason != versions.Named {
				name, until = reasonLabels[v.Reason], v.Expires.Local().Format(time.DateOnly)
			}
			if v.OtherBook {
				name += " (of another book)"
			}
			if v.Others {
				v.Subjects = append(v.Subjects, "(perhaps others)")
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%d\t%s\t%s\n", v.ID, plain(name), plain(v.Author),
				v.Time.Local().Format(time.DateTime), until, v.Length, byteSize(int64(v.Stored)), plain(strings.Join(v.Subjects, ", ")))
		}
		fmt.Fprintf(w, "\nThey take %s in all.\n", byteSize(int64(list.Stored)))
	})
}

func nameVersion(r *remote, method, path, name string) error {
	var v api.Version
	if err := r.change(method, path, api.Naming{Name: name}, &v); err != nil {
		return err
	}
	return r.print(v, func(w io.Writer) { fmt.Fprintf(w, "Version %d is %q, with %d characters.\n", v.ID, v.Name, v.Length) })
}

func exportVersion(r *remote, path, format, file string) error {
	if r.json && format == "" {
		format = "delta"
	}
	f, err := formatOf(format, file)
	if err != nil {
		return err
	}
	return r.download(path+"?format="+f.Name, file)
}

var partBrackets = map[versions.PartKind][2]string{
	versions.Removed:   {"[-", "-]"},
	versions.Added:     {"{+", "+}"},
	versions.Formatted: {"{~", "~}"},
	versions.Commented: {"{#", "#}"},
	versions.Suggested: {"{?", "?}"},
}

func compareVersions(r *remote, args []string) error {
	query := url.Values{"with": {append(args, api.Present)[2]}}
	var comparison api.Comparison
	if err := r.call(http.MethodGet, versionPath(args[0], args[1], "changes")+"?"+query.Encode(), nil, &comparison); err != nil {
		return err
	}
	printable := func(c rune) rune { // the text is somebody else's, and this may be a terminal
		if c != '\n' && unicode.IsControl(c) {
			return ' '
		}
		return c
	}
	return r.print(comparison, func(w io.Writer) {
		if len(comparison.Changes) == 0 {
			fmt.Fprintln(w, "They read the same.")
		}
		for _, change := range comparison.Changes {
			fmt.Fprintf(w, "@@ %d-%d %s", change.From, change.To, change.ID)
			if change.Group != "" {
				fmt.Fprintf(w, " (restored with all of group %s)", change.Group)
			}
			fmt.Fprintln(w)
			for _, part := range change.Parts {
				brackets := partBrackets[part.Kind]
				if part.Suggested != "" && part.Kind != versions.Same {
					part.Text += fmt.Sprintf(" (%s suggested by %s)", part.Suggested, part.Author)
				}
				fmt.Fprint(w, brackets[0], strings.Map(printable, part.Text), brackets[1])
			}
			fmt.Fprint(w, "\n\n")
		}
	})
}

func restoreVersion(r *remote, name, version, passage string, changes []string, discard bool) error {
	body := api.Restoring{Discard: discard}
	if body.Changes = changes; r.Flags().Changed("change") && len(changes) == 0 {
		return errors.New("give --change an id that `stet versions diff` shows")
	}
	if r.Flags().Changed("passage") {
		body.From, body.To = new(int), new(int)
		if _, err := fmt.Sscanf(passage+"\n", "%d-%d\n", body.From, body.To); err != nil {
			return errors.New("give --passage as FROM-TO, such as 1200-1850")
		}
	}
	var result api.Restored
	_, stop := showProgress(r.Command, "restoring")
	err := r.callOnce(http.MethodPost, versionPath(name, version, "restore"), body, &result)
	stop()
	if err != nil {
		return err
	}
	return r.print(result, func(w io.Writer) { describeRestored(w, name, "has", result) })
}

func describeRestored(w io.Writer, name, has string, result api.Restored) {
	fmt.Fprintf(w, "%q %s %d characters: %d inserted, %d deleted, %d reformatted.\n",
		name, has, result.Length, result.Inserted, result.Deleted, result.Formatted)
	if result.Repeated {
		fmt.Fprintln(w, wasRepeated)
	}
	if result.Before != 0 {
		fmt.Fprintf(w, "To take this back, restore version %d.\n", result.Before)
	}
}

func revertVersion(r *remote, args []string) error {
	var result api.Reverted
	dryRun, _ := r.Flags().GetBool("dry-run")
	_, stop := showProgress(r.Command, "reverting")
	err := r.callOnce(http.MethodPost, versionPath(args[0], args[1], "revert"), api.Reverting{DryRun: dryRun}, &result)
	stop()
	if err != nil {
		return err
	}
	return r.print(result, func(w io.Writer) {
		describeRestored(w, args[0], map[bool]string{false: "has", true: "would have"}[dryRun], result.Restored)
		for _, place := range result.Skipped {
			if place.Thread != "" {
				fmt.Fprintf(w, "What the import did to the comment %q, on %q, stays.\n", place.Thread, place.Near)
			} else {
				fmt.Fprintf(w, "Skipped, since it has been worked on: %q\n", place.Near)
			}
		}
	})
}
