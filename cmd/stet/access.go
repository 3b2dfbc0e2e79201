package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/auth"
	"github.com/stetsync/stet/internal/provider"
)

func init() {
	var comment, suggest, write bool
	var ttl time.Duration
	var guest string
	share := remoteCommand(&cobra.Command{
		Use:   "share NAME",
		Short: "Make a link to one manuscript",
		Long: "Print a link that opens one manuscript and its comments. Its token never grants more than yours, expires\n" +
			"no later, and is revoked with it.",
		Example: "  stet share novel --write --ttl 72h",
		Args:    cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		if ttl < time.Second {
			return errors.New("--ttl must be at least 1s")
		}
		ask := api.Sharing{Level: auth.Read, Seconds: int64(ttl.Seconds()), Guest: guest}
		if comment {
			ask.Level = auth.Comment
		}
		if suggest {
			ask.Level = auth.Suggest
		}
		if write {
			ask.Level = auth.Write
		}
		var s api.Shared
		if err := r.call(http.MethodPost, manuscriptPath(args[0])+"/share", ask, &s); err != nil {
			return err
		}
		return r.print(s, func(w io.Writer) {
			fmt.Fprintf(w, "%s/#token=%s&doc=%s\n\nIt can %v until %s, or until: stet revoke --id %s\n",
				r.base(), s.Token, url.QueryEscape(args[0]), s.Level, s.Expires.Local().Format(time.DateTime), s.ID)
		})
	})
	// --comment, --suggest and --write let a guest take part; the gain was not measured. They are off because anybody who has the
	// link gets that access. Turn one on for a guest who needs it. No journal entry covers the default; see
	// docs/access.md.
	share.Flags().BoolVar(&comment, "comment", false, "allow commenting, not only reading")
	share.Flags().BoolVar(&suggest, "suggest", false, "allow commenting, and importing files as tracked changes")
	share.Flags().BoolVar(&write, "write", false, "allow editing, not only reading")
	share.Flags().StringVar(&guest, "guest", "", "the name of the person whom it is for")
	share.Flags().DurationVar(&ttl, "ttl", 30*24*time.Hour, "how long the link lasts")

	var what auth.Revocation
	var listed, exact bool
	revoke := remoteCommand(&cobra.Command{
		Use:   "revoke (--id ID | --subject SUBJECT | --list)",
		Short: "Withdraw access, also on open connections",
		Long: "Withdraw one token, or all that a subject has been issued so far, and every link shared from them. Their\n" +
			"connections are closed on every server, and unsent edits stay on the laptops. It cannot be undone.\n\n" +
			"A subject's tokens of the next minute are withdrawn too, since a fast clock dates old ones so. Later ones work.",
		Example: "  stet revoke --subject ann",
		Args:    cobra.NoArgs,
	}, func(r *remote, _ []string) error {
		if listed {
			var all api.Revocations
			if err := r.call(http.MethodGet, "revocations", nil, &all); err != nil {
				return err
			}
			return r.print(all, func(w io.Writer) { printRevocations(w, all.All...) })
		}
		if token := auth.FindToken(what.ID); token != "" {
			var claims jwt.RegisteredClaims
			if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil {
				return fmt.Errorf("nothing was revoked, since that token cannot be read: %w", err)
			} else if claims.Issuer != "" {
				claims.Subject = provider.SubjectPrefix + claims.Subject
			}
			if claims.ID == "" {
				return fmt.Errorf("that token has no id; use --subject %q", claims.Subject)
			}
			what.ID = claims.ID
		}
		if err := r.change(http.MethodPost, fmt.Sprint("revocations?ahead=", !exact), what, &what); err != nil {
			return err
		}
		return r.print(what, func(w io.Writer) { printRevocations(w, what) })
	})
	revoke.Flags().StringVar(&what.ID, "id", "", "a token's id, the token itself, or a link that has it")
	revoke.Flags().StringVar(&what.Subject, "subject", "", "whose tokens to withdraw")
	// --exact spares the subject a minute without a working token. It is off because an old token from a fast clock can
	// then escape. Turn it on if you renew the token at once, and trust the minters' clocks. Nothing more was measured.
	// See journal/bugs/AX1-fast-clock.md.
	revoke.Flags().BoolVar(&exact, "exact", false, "trust the minters' clocks, so that the subject's next token works at once")
	revoke.Flags().BoolVar(&listed, "list", false, "show what has been withdrawn")
	revoke.MarkFlagsOneRequired("id", "subject", "list")
	revoke.MarkFlagsMutuallyExclusive("id", "subject", "list")
}

func printRevocations(w io.Writer, all ...auth.Revocation) {
	fmt.Fprintln(w, "REVOKED\tTOKEN\tSUBJECT")
	for _, r := range all {
		fmt.Fprintf(w, "%s\t%s\t%s\n", r.Time.Local().Format(time.DateTime), plain(r.ID), plain(r.Subject))
	}
}
