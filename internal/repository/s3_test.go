package repository

import (
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
)

var realS3 = flag.String("s3", "", "the URL of an S3 server on which the key id/secret may make buckets; see make s3")

// isolateAWS keeps AWS's library from the machine's own settings and from its metadata service, and returns its settings' file.
func isolateAWS(t *testing.T) (configFile string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	configFile = filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", configFile)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", configFile+".none")
	t.Setenv("AWS_REGION", "us-east-1")
	return configFile
}

// newBucket returns the location of a prefix in a new bucket.
func newBucket(t *testing.T, versioned bool) (string, *bucket) {
	isolateAWS(t)
	url := *realS3
	if url == "" {
		s3 := httptest.NewServer(gofakes3.New(s3mem.New()).Server())
		t.Cleanup(s3.Close)
		url = s3.URL
	}
	t.Setenv("AWS_ENDPOINT_URL", url)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	location := "s3://" + strings.ToLower(rand.Text()) + "/books/"
	b := must(dialBucket(location))
	check(t, b.client.MakeBucket(t.Context(), b.name, minio.MakeBucketOptions{}))
	if versioned {
		check(t, b.client.EnableVersioning(t.Context(), b.name))
	}
	return location, b
}

func check(t *testing.T, errs ...error) {
	if t.Helper(); errors.Join(errs...) != nil {
		t.Fatal(errors.Join(errs...))
	}
}

// versionsIn returns the name of every version and every delete marker.
func versionsIn(t *testing.T, b *bucket) (names []string) {
	for version := range b.client.ListObjectsIter(t.Context(), b.name, minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		if check(t, version.Err); !strings.HasSuffix(version.Key, "/") {
			names = append(names, strings.TrimPrefix(version.Key, b.prefix))
		}
	}
	return names
}

func TestObjects(t *testing.T) {
	inBucket, _ := newBucket(t, false)
	for _, location := range []string{t.TempDir(), inBucket} {
		ctx, objects := t.Context(), must(Objects(location))
		list := func(dir string) string {
			return strings.ReplaceAll(strings.Join(slices.Sorted(slices.Values(must(objects.List(ctx, dir)))), " "), "/", "")
		}
		if got := list("") + list("a/"); got != "" {
			t.Errorf("%s starts with %q", location, got)
		}
		for _, name := range []string{"a/b/1", "a/b/1", "a/b/10", "a/b/2", "a/bc/3"} {
			check(t, objects.Put(ctx, name, []byte(name)))
		}
		check(t, objects.Delete(ctx, "a/b/1"), objects.Delete(ctx, "a/b/1"))
		if _, err := objects.Get(ctx, "a/b/1"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("in %s, getting a deleted object gives %v", location, err)
		}
		if got := fmt.Sprintf("%s; %s; %s", list(""), list("a/b/"), must(objects.Get(ctx, "a/b/10"))); got != "a; 10 2; a/b/10" {
			t.Errorf("%s has %q", location, got)
		}
	}
}

func TestAMissingBucketIsNotAnEmptyArchive(t *testing.T) {
	newBucket(t, false)
	if names, err := must(Objects("s3://no-such-bucket/books")).List(t.Context(), "generations/"); err == nil {
		t.Errorf("it lists %v", names)
	}
}

func TestAVersionedBucketKeepsNothingThatIsDeleted(t *testing.T) {
	if *realS3 == "" {
		t.Skip("it needs -s3: the server in this process panics once an object's newest version has been deleted")
	}
	location, b := newBucket(t, true)
	ctx, objects, r := t.Context(), must(Objects(location)), must(At(location))
	const hidden, pruned, kept = "stet-20270101T000000.000Z.backup", "stet-20270102T000000.000Z.backup", "stet-20270103T000000.000Z.backup"
	for _, name := range []string{"packs/1", "packs/1", "notes", hidden, pruned, kept} {
		check(t, objects.Put(ctx, name, []byte("erased text")))
	}
	for _, name := range []string{hidden, "notes"} { // as release 1.1 pruned
		check(t, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
	}
	check(t, objects.Delete(ctx, "packs/1"))
	must(r.Prune(ctx, Retention{Last: 1}))
	if got := slices.Sorted(slices.Values(versionsIn(t, b))); !slices.Equal(got, []string{"notes", "notes", kept}) {
		t.Errorf("the bucket still has %q", got)
	}
}

func TestCredentialsAreThoseOfAWSsTools(t *testing.T) {
	configFile := isolateAWS(t)
	var signedBy atomic.Value
	var isRefused atomic.Bool
	aws := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.FormValue("Action") != "AssumeRole":
			signedBy.Store(r.Header.Get("Authorization"))
			fmt.Fprint(w, "<ListBucketResult/>")
		case isRefused.Load():
			http.Error(w, "<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>", http.StatusForbidden)
		default:
			fmt.Fprint(w, `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
				<SessionToken>t</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`)
		}
	}))
	defer aws.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", aws.URL)
	t.Setenv("AWS_ENDPOINT_URL_STS", aws.URL) // a role is assumed without regard to AWS_ENDPOINT_URL
	list := func() error {
		_, err := must(Objects("s3://books")).List(t.Context(), "")
		return err
	}

	if err := list(); err == nil || !strings.Contains(err.Error(), "no credentials") {
		t.Errorf("with none: %v", err)
	}
	check(t, os.WriteFile(configFile, []byte("[default]\nrole_arn = arn:aws:iam::123456789012:role/books\nsource_profile = user\n"+
		"[profile user]\naws_access_key_id = USER\naws_secret_access_key = s\n"), 0o600))
	isRefused.Store(true)
	if err := list(); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
		t.Errorf("with a role that is refused: %v", err)
	}
	if signedBy.Load() != nil {
		t.Errorf("a request was sent all the same, signed %q", signedBy.Load())
	}
	isRefused.Store(false)
	if check(t, list()); !strings.Contains(fmt.Sprint(signedBy.Load()), "Credential=ROLE/") {
		t.Errorf("the request is signed %q", signedBy.Load())
	}
}

// AS1. The server answers only once all the requests of a pass have come, so each pass needs as many connections.
func TestPartitionsThatPassTogetherKeepTheirConnections(t *testing.T) {
	const partitions, passes = 48, 8
	isolateAWS(t)
	var arrived sync.WaitGroup
	var opened atomic.Int64
	s3 := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		arrived.Done()
		arrived.Wait()
		w.WriteHeader(http.StatusNoContent)
	}))
	s3.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	s3.Start()
	defer s3.Close()
	t.Setenv("AWS_ENDPOINT_URL", s3.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b := must(dialBucket("s3://books"))
	for range passes {
		var pass sync.WaitGroup
		arrived.Add(partitions)
		for range partitions {
			pass.Go(func() {
				if err := b.client.RemoveObject(t.Context(), b.name, "manifest", minio.RemoveObjectOptions{}); err != nil {
					t.Error(err)
				}
			})
		}
		pass.Wait()
	}
	if opened.Load() > partitions*passes/2 { // net/http drops a connection whose writer reports late, as on a busy machine
		t.Errorf("%d passes of %d partitions opened %d connections", passes, partitions, opened.Load())
	}
}
