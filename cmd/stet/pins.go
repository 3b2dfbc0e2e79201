package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/stetsync/stet/internal/api"
)

// pinChoice is the flags that choose pins across the cluster.
type pinChoice struct {
	subject    string
	silentDays float64
}

func (c *pinChoice) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&c.subject, "subject", "", "only the laptops of this token subject")
	cmd.Flags().Float64Var(&c.silentDays, "silent-days", 0, "only laptops that have missed a cut, and been silent for so many days")
}

func (c *pinChoice) query(cmd *cobra.Command) url.Values {
	query := url.Values{}
	if cmd.Flags().Changed("subject") {
		query.Set("subject", c.subject)
	}
	if cmd.Flags().Changed("silent-days") {
		query.Set("silent_days", fmt.Sprint(c.silentDays))
	}
	return query
}

func init() {
	var listed pinChoice
	var limit int
	list := remoteCommand(&cobra.Command{
		Use:   "pins",
		Short: "List the manuscripts on which absent laptops cost the most",
		Long: "List the manuscripts on which absent laptops cost the most, with the bytes that retiring them would free.\n" +
			"With the same flags, \"stet retire\" retires just those laptops.",
		Example: "  stet pins\n  stet pins --silent-days 90",
		Args:    cobra.NoArgs,
	}, func(r *remote, _ []string) error {
		query := listed.query(r.Command)
		query.Set("limit", strconv.Itoa(limit))
		return listPins(r, query)
	})
	listed.addFlags(list)
	list.Flags().IntVar(&limit, "limit", 20, "how many manuscripts")

	var retired pinChoice
	var everywhere string
	retire := remoteCommand(&cobra.Command{
		Use:   "retire (NAME LAPTOP-ID | --everywhere LAPTOP-NAME | --subject SUBJECT | --silent-days DAYS)",
		Short: "Release the pins of laptops that will not return",
		Long: "Release the pins of laptops that will not return, so that cuts can drop what was kept for them. \"stet stat\"\n" +
			"shows ids and names, and \"stet pins\" what would be freed. If one returns after all, its edits are merged by\n" +
			"paragraphs, which is less exact. Its token still works: for a stolen laptop, \"stet revoke\" first.",
		Example: "  stet retire novel 9f2c41d07be3a865\n  stet retire --everywhere ann/thinkpad\n  stet retire --subject ann\n" +
			"  stet retire --silent-days 180",
	}, func(r *remote, args []string) error {
		switch query := retired.query(r.Command); {
		case r.Flags().Changed("everywhere") && everywhere == "", query.Has("subject") && retired.subject == "":
			return errors.New("--everywhere and --subject must not be empty; nothing was retired")
		case len(args) == 0 && everywhere != "":
			return retireEverywhere(r, "laptops/"+url.PathEscape(everywhere)+"?"+query.Encode())
		case len(args) == 0 && len(query) > 0:
			return retireEverywhere(r, "pins?"+query.Encode())
		case len(args) == 2 && everywhere == "" && len(query) == 0:
			return r.describe(http.MethodDelete, manuscriptPath(args[0])+"/laptops/"+url.PathEscape(args[1]))
		}
		return errors.New("give a manuscript and a laptop's id, or else --everywhere, --subject or --silent-days")
	})
	retired.addFlags(retire)
	retire.Flags().StringVar(&everywhere, "everywhere", "", "retire all laptops with this name, in every manuscript")
}

func listPins(r *remote, query url.Values) error {
	var costly api.CostlyPins
	_, stop := showProgress(r.Command, "measuring")
	err := r.call(http.MethodGet, "pins?"+query.Encode(), nil, &costly)
	stop()
	if err != nil {
		return err
	}
	return r.print(costly, func(w io.Writer) {
		fmt.Fprintln(w, "MANUSCRIPT\tSNAPSHOT\tFOR PINS\tLAPTOPS\tOLDEST\tSINCE")
		for _, m := range costly.Manuscripts {
			oldest := m.Pins[0]
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%s\n", plain(m.Name), byteSize(int64(m.Snapshot)), byteSize(int64(m.Cost)),
				len(m.Pins), plain(oldest.Name), oldest.Since.Local().Format(time.DateOnly))
		}
		if costly.Unmeasured > 0 {
			fmt.Fprintf(w, "\n%d smaller or stuck manuscripts with such pins were not measured.\n", costly.Unmeasured)
		}
		if costly.Unexamined > 0 {
			fmt.Fprintf(w, "\nThe %d smallest manuscripts were not examined. To search them all, give --silent-days 0.\n", costly.Unexamined)
		}
	})
}

func retireEverywhere(r *remote, path string) error {
	update, stop := showProgress(r.Command, "searching")
	defer stop()
	in, err := r.open(r.Context(), http.MethodDelete, path, nil)
	if err != nil {
		return err
	}
	defer in.Close()
	var line api.Retiring
	var retired []string
	for lines := json.NewDecoder(in); !line.Finished; {
		line = api.Retiring{}
		if err := lines.Decode(&line); err != nil || line.Error != "" {
			return fmt.Errorf("stopped after %d manuscripts (%s); run this again", len(retired), cmp.Or(line.Error, fmt.Sprint(err)))
		}
		retired = append(retired, line.Retired...)
		update(line.Checked, line.Total)
	}
	stop()
	line.Retired = retired
	return r.print(line, func(w io.Writer) {
		for _, name := range retired {
			fmt.Fprintln(w, plain(name))
		}
		fmt.Fprintf(w, "Retired laptops in %d of %d manuscripts.\n", len(retired), line.Total)
	})
}
