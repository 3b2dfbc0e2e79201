package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/auth"
)

func init() {
	var (
		secretFile, subject, name string
		ttl                       time.Duration
		patterns                  [auth.Admin + 1][]string
		askHook                   bool
	)
	cmd := &cobra.Command{
		Use:     "token",
		Short:   "Mint an access token",
		Long:    "Print a signed token. A grant names a manuscript, or a prefix followed by *; the highest that matches counts.",
		Example: "  stet token --secret-file secret --subject ann --write 'novel/*' --read style-guide --ttl 720h",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secret, err := auth.LoadSecret(secretFile)
			if err != nil {
				return err
			}
			grants := map[string]auth.Level{}
			for level, names := range patterns {
				for _, name := range names {
					grants[name] = auth.Level(level)
				}
			}
			for _, book := range slices.Concat(patterns[auth.Comment], patterns[auth.Suggest]) {
				if !strings.HasSuffix(book, "*") && !strings.HasSuffix(book, auth.CommentsSuffix) {
					grants[book+auth.CommentsSuffix] = max(grants[book+auth.CommentsSuffix], auth.Comment)
				}
			}
			if askHook == (len(grants) > 0) {
				return errors.New("give either --ask-hook, or some of --read, --comment, --suggest, --write and --admin")
			} else if askHook {
				grants = nil
			}
			if ttl <= 0 {
				return errors.New("--ttl must be positive")
			}
			now := time.Now()
			claims := auth.Claims{Subject: subject, Name: name, ID: rand.Text(), IssuedAt: now, Expires: now.Add(ttl), Grants: grants}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), secret.Mint(claims))
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&secretFile, "secret-file", "", "the cluster's secret")
	f.StringVar(&subject, "subject", "", "who the token is for")
	f.StringVar(&name, "name", "", "the name on their cursor and comments (default: the subject)")
	// --ask-hook makes a token whose access can change without a new one; the gain was not measured. It is off because
	// such a token allows nothing without --access-hook. Turn it on if the servers have that. See
	// journal/publishers-systems.md.
	f.BoolVar(&askHook, "ask-hook", false, "grant nothing, and have the servers' --access-hook decide")
	f.DurationVar(&ttl, "ttl", 24*time.Hour, "how long the token lasts")
	for level := auth.Read; level <= auth.Admin; level++ {
		f.StringArrayVar(&patterns[level], level.String(), nil, "grant "+level.String()+" access to a manuscript or prefix* (repeatable)")
	}
	cmd.MarkFlagRequired("secret-file")
	cmd.MarkFlagRequired("subject")
	root.AddCommand(cmd)
}
