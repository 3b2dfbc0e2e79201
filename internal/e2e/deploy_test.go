//go:build linux

package e2e

// These tests run the command lines in deploy/ as plain processes. No container, Kubernetes or systemd takes part.
// Each machine's name is replaced by a loopback address, and each of its directories by a temporary one.

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/stetsync/stet/internal/lab/rig"
)

var helm = flag.String("helm", "", "the command for Helm, to test the chart")

// extraArg is given wherever the files let an operator add flags. Its effect can be seen over HTTP.
const extraArg = "--profile"

// A deployment is what one of the files describes.
type deployment struct {
	*rig.Rig
	t         *testing.T
	addresses map[string]string // of each machine, by its name
	backupKey string

	stores, servers []*program
	backup          *program
}

// A program is a command line that runs on one machine.
type program struct {
	*rig.Process
	ready string // the URL that is probed
}

func newDeployment(t *testing.T, machines ...string) *deployment {
	t.Parallel()
	d := &deployment{Rig: newRig(t), t: t, addresses: map[string]string{}}
	d.Env = []string{"PATH=" + filepath.Dir(stet) + ":" + os.Getenv("PATH")}
	for _, name := range machines {
		d.addresses[name] = d.NewAddress()
	}
	d.backupKey = d.run("backup-key", d.Path("backup.key"))
	return d
}

func (d *deployment) run(args ...string) string {
	d.t.Helper()
	said, err := d.Run(patience, nil, args...)
	if err != nil {
		d.t.Fatalf("%v: %v: %s", args, err, said)
	}
	return strings.TrimSpace(said)
}

// program adapts a command line and a probe to this machine.
func (d *deployment) program(name, machine, ready string, command []string, env ...string) *program {
	check(d.t, os.MkdirAll(d.Path("archive"), 0o700)) // as the bucket or the volume would be
	own := d.addresses[machine]
	pairs := []string{
		"/usr/local/bin/stet", stet, "0.0.0.0", own, "127.0.0.1", own, "/etc/stet", d.Dir,
		"s3://BUCKET/archive", d.Path("archive"), "/archive/", d.Path("archive"),
		"/var/lib/stet-backups/", d.Path("backups") + "/", "/backups/", d.Path("backups") + "/", "/var/lib/stet", d.Path(name),
	}
	for other, address := range d.addresses {
		pairs = append(pairs, other+":", address+":")
	}
	adapt := strings.NewReplacer(pairs...).Replace
	p := &rig.Process{Name: name}
	for _, word := range command {
		p.Command = append(p.Command, adapt(word))
	}
	if p.Command[0] == "stet" {
		p.Command[0] = stet
	}
	for _, setting := range env {
		p.Env = append(p.Env, adapt(setting))
	}
	return &program{p, adapt(ready)}
}

func answers(url string) bool {
	response, err := http.Get(url)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (d *deployment) awaitReady(programs ...*program) {
	d.t.Helper()
	for _, s := range programs {
		eventually(d.t, s.Name+" is ready", func() bool {
			if !s.Running() {
				d.t.Fatalf("%s has exited", s.Name)
			}
			return answers(s.ready)
		})
	}
}

// exercise starts everything at once, saves a manuscript, restarts the store nodes in turn, and makes a backup.
func (d *deployment) exercise() {
	t, nodes := d.t, slices.Concat(d.servers, d.stores)
	for _, s := range nodes {
		d.Start(s.Process)
	}
	d.awaitReady(nodes...)
	for _, s := range nodes {
		if !answers(strings.Replace(s.ready, "/readyz", "/debug/pprof/", 1)) {
			t.Errorf("%s was not given the extra argument", s.Name)
		}
	}

	const text = "Let it stand."
	token := d.run("token", "--secret-file", d.SecretFile(), "--subject", "ops", "--admin", "*")
	check(t, os.WriteFile(d.Path("novel.md"), []byte(text), 0o600))
	d.run("import", "novel", d.Path("novel.md"), "--token", token, "--server", strings.TrimSuffix(d.servers[0].ready, "/readyz"))
	for _, s := range d.stores {
		rig.Terminate(s.Process)
		d.Start(s.Process)
		d.awaitReady(s)
	}
	d.awaitReady(nodes...)

	eventually(t, "the archive has the text", func() bool {
		said, _ := d.Run(patience, nil, "extract", d.Path("archive"), "novel", "--format", "markdown")
		return strings.Contains(said, text)
	})

	d.backup.MayExit = true
	d.Start(d.backup.Process)
	awaitLog(t, d.Rig, d.backup.Process, "Backed up 1 manuscripts")
	got := d.run("extract", d.Path("backups")+"/", "novel", "--format", "markdown", "--key-file", d.Path("backup.key"))
	if !strings.Contains(got, text) {
		t.Errorf("the backup reads %q", got)
	}
	if _, err := d.Run(patience, nil, "restore", d.Path("backups")+"/", "--check"); err == nil {
		t.Error("the backup can be read without its key")
	}
}

func deployFile(name string) string {
	return string(must(os.ReadFile(filepath.Join(root, "deploy", name))))
}

// expand replaces $NAME, ${NAME} and ${NAME:-DEFAULT}, and $$ by $, as Compose and systemd do.
func expand(s string, env map[string]string) string {
	return os.Expand(s, func(variable string) string {
		if variable == "$" {
			return "$"
		}
		name, fallback, _ := strings.Cut(variable, ":-")
		return cmp.Or(env[name], fallback)
	})
}

func TestTheComposeFile(t *testing.T) {
	var file struct {
		Services map[string]struct {
			Entrypoint  []string
			Command     string
			Healthcheck struct{ Test []string }
		}
	}
	check(t, yaml.Unmarshal([]byte(deployFile("compose.yaml")), &file))
	d := newDeployment(t, slices.Collect(maps.Keys(file.Services))...)
	env := map[string]string{"STET_STORE_ARGS": extraArg, "STET_SERVER_ARGS": extraArg, "STET_BACKUP_KEY": d.backupKey}
	load := func(name string) *program {
		s := file.Services[name]
		if s.Entrypoint == nil {
			s.Entrypoint = []string{"stet"} // the image's
		}
		var command []string
		for _, word := range s.Entrypoint {
			command = append(command, expand(word, env))
		}
		var probe string
		if n := len(s.Healthcheck.Test); n > 0 {
			probe = s.Healthcheck.Test[n-1]
		}
		return d.program(name, name, probe, append(command, strings.Fields(expand(s.Command, env))...))
	}

	makeSecret := func() []byte {
		s := load("secret")
		s.MayExit = true
		d.Start(s.Process)
		check(t, s.Wait())
		return must(os.ReadFile(d.SecretFile()))
	}
	check(t, os.Remove(d.SecretFile()))
	if first := makeSecret(); !bytes.Equal(first, makeSecret()) {
		t.Fatal("a second start replaced the secret")
	}

	d.stores = []*program{load("store-a"), load("store-b"), load("store-c")}
	d.servers, d.backup = []*program{load("server")}, load("backup")
	d.exercise()
}

func TestTheSystemdUnits(t *testing.T) {
	d := newDeployment(t, "store-a", "store-b", "store-c", "server")
	load := func(unit, name, machine, port string, edit *strings.Replacer) *program {
		text := strings.ReplaceAll(deployFile("systemd/"+unit+".service"), "\\\n", " ")
		env := map[string]string{"STATE_DIRECTORY": "/var/lib/stet", "CREDENTIALS_DIRECTORY": "/etc/stet"}
		for line := range strings.Lines(edit.Replace(deployFile("systemd/stet.env"))) {
			if name, value, ok := strings.Cut(strings.TrimSpace(line), "="); ok && !strings.HasPrefix(name, "#") {
				env[name] = value
			}
		}
		var command, settings []string
		line := regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(text)[1]
		for _, word := range regexp.MustCompile(`'[^']*'|\S+`).FindAllString(line, -1) {
			if quoted, ok := strings.CutPrefix(word, "'"); ok {
				command = append(command, expand(strings.TrimSuffix(quoted, "'"), env))
			} else {
				command = append(command, strings.Fields(expand(word, env))...)
			}
		}
		for name, value := range env {
			settings = append(settings, name+"="+value)
		}
		return d.program(name, machine, "http://127.0.0.1:"+port+"/readyz", command, settings...)
	}

	for i, machine := range []string{"store-a", "store-b", "store-c"} {
		edit := strings.NewReplacer("--index 0", fmt.Sprint("--index ", i, " ", extraArg))
		d.stores = append(d.stores, load("stet-store", machine, machine, "7410", edit))
	}
	d.servers = []*program{load("stet-server", "server", "server", "7380", strings.NewReplacer("--listen", extraArg+" --listen"))}
	d.backup = load("stet-backup", "backup", "server", "", strings.NewReplacer("age1...", d.backupKey))
	d.exercise()
}

// A workload is as much of a StatefulSet, Deployment or CronJob as the test needs.
type workload struct {
	Kind string
	Spec struct {
		Template    podTemplate
		JobTemplate struct {
			Spec struct{ Template podTemplate }
		} `yaml:"jobTemplate"`
	}
}

type podTemplate struct {
	Spec struct{ Containers []container }
}

type container struct {
	Command, Args []string
	Resources     struct{ Requests, Limits struct{ Memory string } }
	Lifecycle     map[string]struct{ Exec struct{ Command []string } }
	Probe         struct {
		Get struct{ Path, Port string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
}

// renderChart returns the chart's containers, by the kind of their workload.
func renderChart(t *testing.T, values ...string) map[string]container {
	command := append(strings.Fields(*helm), "template", "books", root+"/deploy/chart", "--namespace", "press", "--kube-version", "1.30.0")
	cmd := exec.Command(command[0], append(command[1:], "--set", strings.Join(values, ","))...)
	cmd.Stderr = os.Stderr
	containers := map[string]container{}
	for decoder := yaml.NewDecoder(bytes.NewReader(must(cmd.Output()))); ; {
		var w workload
		if err := decoder.Decode(&w); err == io.EOF {
			return containers
		} else {
			check(t, err)
		}
		for _, c := range slices.Concat(w.Spec.Template.Spec.Containers, w.Spec.JobTemplate.Spec.Template.Spec.Containers) {
			containers[w.Kind] = c
		}
	}
}

func TestTheHelmChart(t *testing.T) {
	if *helm == "" {
		t.Skip("it needs Helm; run make test-chart")
	}
	for _, zones := range []string{"zones=false", "zones=true"} {
		t.Run(zones, func(t *testing.T) { runChart(t, zones) })
	}
}

func runChart(t *testing.T, zones string) {
	const domain = ".books-store.press.svc"
	pods := []string{"books-store-0", "books-store-1", "books-store-2", "books-store-3"} // the last is no founder
	d := newDeployment(t, "books-server")
	for _, pod := range pods {
		d.addresses[pod+domain] = d.NewAddress()
	}
	d.addresses["$HOSTNAME"+domain] = d.addresses[pods[3]+domain]
	containers := renderChart(t, zones, "store.count=4", "store.readyAfter=200ms", "server.resources.limits.memory=5Gi",
		"store.extraArgs={"+extraArg+"}", "server.extraArgs={"+extraArg+"}",
		"archive.to=s3://BUCKET/archive", "backup.to=/backups/", "backup.claimName=backups", "backup.encryptTo="+d.backupKey)
	store, server := containers["StatefulSet"], containers["Deployment"]
	if store.Resources.Limits.Memory == "" || store.Resources.Limits != store.Resources.Requests || server.Resources.Limits.Memory != "5Gi" {
		t.Errorf("memory should be limited to its request unless a limit is set: %+v, %+v", store.Resources, server.Resources)
	}
	if len(server.Lifecycle["preStop"].Exec.Command) == 0 || !strings.HasSuffix(store.Probe.Get.Path, "?after=200ms") {
		t.Errorf("a rollout lacks a pause: %+v, %+v", server.Lifecycle, store.Probe)
	}
	load := func(kind, pod, machine string) *program {
		c := containers[kind]
		probe := "http://127.0.0.1:" + c.Probe.Get.Port + c.Probe.Get.Path
		command, zone := slices.Concat(c.Command, c.Args), "zone-of-"+pod
		for i := range command { // as Kubernetes does
			command[i] = strings.ReplaceAll(command[i], "$(ZONE)", zone)
		}
		return d.program(pod, machine, probe, command, "HOSTNAME="+pod, "ZONE="+zone)
	}
	for _, pod := range pods[:3] {
		d.stores = append(d.stores, load("StatefulSet", pod, pod+domain))
	}
	d.servers, d.backup = []*program{load("Deployment", "server", "books-server")}, load("CronJob", "backup", "books-server")
	d.exercise()

	added := load("StatefulSet", pods[3], pods[3]+domain)
	d.Start(added.Process)
	d.run(d.Direct(d.addresses[pods[0]+domain]+":7400", "nodes", "add", d.addresses[pods[3]+domain]+":7400", "--wait")...)
	d.awaitReady(added)
}
