package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

func init() {
	remoteCommand(&cobra.Command{
		Use:   "trash NAME",
		Short: "Put a manuscript in the trash",
		Long: "Put a manuscript and its comments in the trash. Nobody can open it, and its name stays taken. It is erased after\n" +
			"the server's --keep-deleted, unless \"stet untrash\" brings it back. \"stet list --trashed\" shows what is there.\n" +
			"If that date passes while the whole store is stopped, or the store is restored, it stays at least 14 more days.",
		Args: cobra.ExactArgs(1),
	}, func(r *remote, args []string) error { return trash(r, args[0]) })

	remoteCommand(&cobra.Command{
		Use:   "untrash NAME",
		Short: "Bring a manuscript back from the trash",
		Long:  "Bring a manuscript back with its comments, versions, images and links. What laptops have typed meanwhile merges as usual.",
		Args:  cobra.ExactArgs(1),
	}, func(r *remote, args []string) error {
		if err := r.change(http.MethodPost, manuscriptPath(args[0])+"/untrash", nil, nil); err != nil {
			return err
		}
		return r.print(map[string]string{"untrashed": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "%q is back.\n", args[0]) })
	})
}

func trash(r *remote, name string) error {
	if err := r.change(http.MethodPost, manuscriptPath(name)+"/trash", nil, nil); err != nil {
		return err
	}
	return r.print(map[string]string{"trashed": name}, func(w io.Writer) {
		fmt.Fprintf(w, "%q is in the trash. `stet untrash` brings it back.\n", name)
	})
}

// isAttended reports whether a person both sees what the command asks, and can answer.
func isAttended(cmd *cobra.Command) bool {
	null, _ := os.Stat(os.DevNull)
	isTerminal := func(stream any) bool {
		f, ok := stream.(*os.File)
		if !ok {
			return false
		}
		info, err := f.Stat()
		return err == nil && info.Mode()&os.ModeCharDevice != 0 && !os.SameFile(info, null)
	}
	return isTerminal(cmd.InOrStdin()) && isTerminal(cmd.OutOrStdout()) && isTerminal(cmd.ErrOrStderr())
}

var errNotDeleted = errors.New("nothing was deleted")

// askBeforeErasing returns errNotDeleted unless the answer is one of the two that it offers.
func askBeforeErasing(in io.Reader, out io.Writer, name string) (toTrash bool, _ error) {
	fmt.Fprintf(out, "This erases %q, its comments and its versions for good.\nType \"trash\" to put it in the trash instead, or \"erase\" to go on: ", name)
	answer, _ := bufio.NewReader(in).ReadString('\n')
	switch strings.ToLower(strings.TrimSpace(answer)) {
	case "trash":
		return true, nil
	case "erase":
		return false, nil
	}
	return false, errNotDeleted
}
