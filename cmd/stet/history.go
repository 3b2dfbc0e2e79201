package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/catalog"
	"github.com/stetsync/stet/internal/store"
)

// keepingOptions change the store's setting, if they are given. Every node goes by the store.
type keepingOptions struct {
	catalog.Keeping
	flags *pflag.FlagSet
}

func (o *keepingOptions) register(f *pflag.FlagSet) {
	o.flags = f
	// These two answer "who wrote this?" and "how did it read on Tuesday?". They are off because both store more than the text, and the
	// second keeps deleted text for as long as it says. Turn them on before people write, since neither works backwards.
	// journal/a-books-past.md has the costs.
	f.BoolVar(&o.Authors, "keep-authors", false, "keep who entered each character, and in which hour; the store remembers this until it is given as false")
	spanVar(f, &o.History, "keep-history", 0, "keep the text of every hour for so long, such as 2160h; the store remembers this until it is given as 0")
}

func (o *keepingOptions) save(ctx context.Context, s store.Store) error {
	if o.flags == nil || !o.flags.Changed("keep-authors") && !o.flags.Changed("keep-history") {
		return nil
	}
	return catalog.ChangeKeeping(ctx, s, func(k *catalog.Keeping) {
		if o.flags.Changed("keep-authors") {
			k.Authors = o.Authors
		}
		if o.flags.Changed("keep-history") {
			k.History = o.History
		}
	})
}

func init() {
	var from, to int
	flags := remoteCommand(&cobra.Command{
		Use:   "authors NAME",
		Short: "Show who wrote each part of a manuscript",
		Long: "Show who entered each part of the text, how, and in which hour that was saved. The service keeps this once a\n" +
			"server has been started with --keep-authors.",
		Args: cobra.ExactArgs(1),
	}, func(r *remote, args []string) error { return showAuthors(r, args[0], from, to) }).Flags()
	flags.IntVar(&from, "from", 0, "the first character")
	flags.IntVar(&to, "to", 0, "the character after the last (default: the end)")
}

func showAuthors(r *remote, name string, from, to int) error {
	var all api.Authors
	if err := r.call(http.MethodGet, fmt.Sprint(manuscriptPath(name), "/authors?from=", from, "&to=", cmp.Or(to, math.MaxInt32)), nil, &all); err != nil {
		return err
	}
	return r.print(all, func(w io.Writer) {
		fmt.Fprintln(w, "AT\tWHO\tHOUR\tHOW\tTEXT")
		for _, run := range all.Runs {
			hour, words := "-", []rune(run.Text)
			if !run.Time.IsZero() {
				hour = run.Time.Local().Format("2006-01-02 15:04")
			}
			if len(words) > 60 {
				words = append(words[:59], '…')
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%q\n", run.At, plain(run.Subject), hour, plain(run.Via), string(words))
		}
	})
}

// exportPast writes a manuscript as it read at a time, and says if that is only the nearest that is kept.
func exportPast(r *remote, name, file, formatName, when string) error {
	at, err := time.Parse(time.RFC3339, when)
	if err != nil {
		if at, err = time.ParseInLocation("2006-01-02 15:04", when, time.Local); err != nil {
			return fmt.Errorf("--at must be like 2027-01-05T15:00:00Z, or like \"2027-01-05 15:00\" in local time")
		}
	}
	format, err := formatOf(formatName, file)
	if err == nil {
		err = r.download(contentPath(name, format)+"&at="+at.UTC().Format(time.RFC3339), file)
	}
	if since, _ := http.ParseTime(r.answered.Get(api.SinceHeader)); err == nil && r.answered.Get(api.ExactHeader) == "false" {
		fmt.Fprintf(r.ErrOrStderr(), "This is the text of %s, which is the last that is kept from before that time.\n", since.Local().Format(time.DateTime))
	}
	return err
}
