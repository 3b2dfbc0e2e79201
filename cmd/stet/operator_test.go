package main

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/pflag"

	"github.com/stetsync/stet/client"
	"github.com/stetsync/stet/internal/api"
	"github.com/stetsync/stet/internal/api/apitest"
	"github.com/stetsync/stet/internal/hooks"
	"github.com/stetsync/stet/internal/server"
	"github.com/stetsync/stet/internal/store/datanode"
)

// operate runs a command line, and returns what it prints or its error.
func operate(line string) string {
	var out bytes.Buffer
	root.SetOut(&out)
	defer root.SetOut(nil)
	root.SetArgs(strings.Fields(line))
	cmd, err := root.ExecuteC()
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok {
			list.Replace(nil)
		} else {
			f.Value.Set(f.DefValue)
		}
		f.Changed = false
	})
	if err != nil {
		return "error: " + err.Error()
	}
	return out.String()
}

func TestTheOperatorsCommands(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{})
	t.Chdir(t.TempDir())
	t.Setenv("STET_SERVER", s.URLs[0])
	t.Setenv("STET_TOKEN", "")
	expect := func(line, want string) string {
		t.Helper()
		got := operate(line)
		if !strings.Contains(got, want) || strings.HasPrefix(got, "error") != strings.HasPrefix(want, "error") {
			t.Fatalf("stet %s:\n%s\nlacks %q", line, got, want)
		}
		return got
	}
	expect("list", "error: no token")
	os.Mkdir("data", 0o700)
	os.WriteFile("data/token", []byte(s.Admin), 0o600)
	os.WriteFile("draft.md", []byte("# One\n\nIt *began*.\n"), 0o600)
	expect("list --server http://elsewhere.invalid", "error: no token")

	expect("create ..", "Manuscript")
	expect("import novel/1 draft.md", "14 inserted")
	expect("export novel/1 out.html", "")
	expect("import novel/1 out.html --json", `"inserted":0,"deleted":0,"formatted":0`)
	expect("export novel/1 --json", `{"insert":"began","attributes":{"italic":true}}`)
	expect("export nothing", `error: there is no manuscript "nothing"`)
	expect("list nov", "novel/1")
	for _, name := range []string{"a", "b"} {
		s.Synced(s.Laptop(client.Options{Name: name}), "novel/1")
	}
	expect("cut novel/1", "root/b")
	expect("retire novel/1 "+apitest.JSON[api.Manuscript](expect("stat novel/1 --json", "pins")).Pins[0].Laptop, "LAPTOP")
	expect("pins --silent-days 90", "FOR PINS")
	expect("retire --subject nobody", "in 0 of 2 manuscripts")
	expect("retire --everywhere root/b", "in 1 of 2 manuscripts")
	expect("versions list novel/1", "has no versions")
	expect("versions save novel/1 Draft", `Version 1 is "Draft"`)
	os.WriteFile("later.md", []byte("# Two\n\nIt *ended*.\n"), 0o600)
	expect("import novel/1 later.md --force", "inserted")
	expect("versions diff novel/1 1", "@@ 5-14 e65c37d15abedc03\nIt [-began-]{+ended+}.")
	expect("versions restore novel/1 1 --passage 5-14", "inserted")
	expect("export novel/1", "# Two\n\nIt *began*.")
	expect("versions restore novel/1 1 --passage 5", "error: give --passage")
	expect("versions restore novel/1 1", "14 characters")
	expect("versions name novel/1 1 Final", `"Final"`)
	expect("versions export novel/1 1", "# One")
	expect("versions list novel/1", "Final")
	expect("versions erase novel/1", "error: give either")
	expect("versions erase novel/1 --all", "Erased every version")
	expect("versions diff novel/1 1", "error: there is no version")
	shared := apitest.JSON[api.Shared](expect("share novel/1 --json", `"level":"read"`))
	expect("delete novel/1 --token "+shared.Token, "error: this needs admin access")
	expect("revoke --id "+shared.Token, shared.ID)
	expect("revoke --list", shared.ID)
	expect("list --token "+shared.Token, "error: the token has been revoked")
	expect("status", "[0 1 2 3]")

	expect("backup all.stet", "Backed up 2 manuscripts and 1 revocations")
	expect("delete novel/1", "Deleted")
	expect("extract all.stet", "novel/1")
	expect("extract all.stet novel/1", "It *began*.")
	expect("extract all.stet novel/2", `error: the backup has no manuscript "novel/2"`)
	expect("restore all.stet --check", "Verified 2")
	expect("restore draft.md --no-revocations --data new", "error: the backup is damaged")
	expect("restore all.stet --no-revocations --data new", "Restored 2")
	expect("restore all.stet --no-revocations --data new", "Changed nothing")
	expect("recovery", "none under way")
	publicKey := strings.TrimSpace(expect("backup-key key", "age1"))
	for range 3 {
		expect("backup nightly/ --keep 2 --encrypt-to "+publicKey, ".backup.age")
	}
	if kept := apitest.Must(os.ReadDir("nightly")); len(kept) != 2 {
		t.Errorf("the directory has %v", kept)
	}
	expect("restore nightly --check", "error: the backup is encrypted")
	expect("restore nightly --check --key-file key", "Verified 2")
	expect("backup copy.stet --no-pins", "holds no pins")
	expect("backup --confirm unknown", "error: this backup is not the last")
	expect("backup later.stet", "Backed up")
	expect("restore later.stet --no-revocations --data new", "error: the store is already")
}

func readDoc(name string) string {
	return string(apitest.Must(os.ReadFile(filepath.Join("..", "..", "docs", name))))
}

func TestCommandsReachNamesThatMeanSomethingInAPath(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{})
	t.Setenv("STET_SERVER", s.URLs[0])
	t.Setenv("STET_TOKEN", s.Admin)
	for _, name := range []string{"/", "//", ".", ".."} {
		for _, command := range []string{"create", "stat", "delete"} {
			if got := operate(command + " " + name); strings.HasPrefix(got, "error") {
				t.Errorf("stet %s %s: %s", command, name, got)
			}
		}
	}
}

func TestTheDashboardAndAlertsUseOnlyMetricsThatExist(t *testing.T) {
	s := apitest.New(t, 1).Start(server.Config{})
	node := apitest.Must(datanode.Start(s.Ctx, datanode.Config{Dir: t.TempDir()}))
	defer node.Close()
	others := prometheus.NewRegistry()
	others.MustRegister(node, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	webhooks := hooks.NewWebhooks(nil, 0, nil)
	others.MustRegister(webhooks.Calls, webhooks.Waiting, hooks.NewAccess(nil, 0, nil).Calls)
	exists := map[string]bool{}
	for _, family := range apitest.Must(prometheus.Gatherers{s.Servers[0].Metrics(), others}.Gather()) {
		if family.Metric[0].Histogram != nil {
			exists[family.GetName()+"_bucket"] = true
		} else {
			exists[family.GetName()] = true
		}
	}
	apitest.JSON[map[string]any](readDoc("grafana.json"))
	for _, file := range []string{"grafana.json", "alerts.yml"} {
		used := regexp.MustCompile(`\b(stet|process|go)_\w+`).FindAllString(readDoc(file), -1)
		for _, name := range used {
			if !exists[name] {
				t.Errorf("%s uses %s", file, name)
			}
		}
		if len(used) < 10 {
			t.Errorf("%s uses only %q", file, used)
		}
	}
}
