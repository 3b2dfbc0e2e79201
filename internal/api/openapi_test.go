package api

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/stetsync/stet/internal/auth"
)

// A node is part of the OpenAPI file.
type node = map[string]any

func readSpec(t *testing.T) (spec node) {
	b, err := os.ReadFile("../../docs/openapi.yaml")
	if err == nil {
		err = yaml.Unmarshal(b, &spec)
	}
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

// at follows keys and references.
func at(spec, n node, keys ...string) node {
	if ref, ok := n["$ref"].(string); ok {
		n = at(spec, spec, strings.Split(ref, "/")[1:]...)
	}
	if len(keys) == 0 {
		return n
	}
	inner, _ := n[keys[0]].(node)
	return at(spec, inner, keys[1:]...)
}

func TestTheOpenAPIFileHasExactlyTheRoutesAndTheirLevels(t *testing.T) {
	spec := readSpec(t)
	var documented []string
	served := []string{"GET /v1/sign-in public"}
	for path := range at(spec, spec, "paths") {
		for method := range at(spec, spec, "paths", path) {
			if method != "parameters" {
				documented = append(documented, fmt.Sprint(strings.ToUpper(method), " ", path, " ", at(spec, spec, "paths", path, method)["x-level"]))
			}
		}
	}
	for _, r := range routes {
		level := r.level.String()
		if !strings.Contains(r.pattern, "{name}") {
			level = map[auth.Level]string{auth.None: "any", auth.Admin: "operator"}[r.level]
		}
		served = append(served, r.pattern+" "+level)
	}
	slices.Sort(documented)
	if slices.Sort(served); !slices.Equal(documented, served) {
		t.Errorf("documented:\n%s\nserved:\n%s", strings.Join(documented, "\n"), strings.Join(served, "\n"))
	}
}

func TestTheOpenAPIFileHasExactlyTheFields(t *testing.T) {
	spec := readSpec(t)
	var compare func(schema node, typ reflect.Type)
	compare = func(schema node, typ reflect.Type) {
		if typ.Kind() == reflect.Slice {
			compare(at(spec, schema, "items"), typ.Elem())
		} else if typ.Kind() == reflect.Struct && !typ.Implements(reflect.TypeFor[json.Marshaler]()) {
			left := maps.Clone(at(spec, schema, "properties"))
			for _, field := range reflect.VisibleFields(typ) {
				if !field.IsExported() || field.Anonymous {
					continue
				}
				if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" && left[name] == nil {
					t.Errorf("%v: %s is not documented", typ, name)
				} else {
					compare(at(spec, left, name), field.Type)
					delete(left, name)
				}
			}
			if len(left) > 0 {
				t.Errorf("%v lacks %v", typ, left)
			}
		}
	}
	for where, body := range map[string]any{
		"/v1/manuscripts get responses 200":                               Page{},
		"/v1/manuscripts get responses default":                           Error{},
		"/v1/manuscripts/{name} get responses 200":                        Manuscript{},
		"/v1/manuscripts/{name}/content put responses 200":                Imported{},
		"/v1/manuscripts/{name}/images post requestBody":                  ImageList{},
		"/v1/manuscripts/{name}/share post requestBody":                   Sharing{},
		"/v1/manuscripts/{name}/share post responses 200":                 Shared{},
		"/v1/manuscripts/{name}/retract post requestBody":                 Retraction{},
		"/v1/manuscripts/{name}/threads get responses 200":                Threads{},
		"/v1/manuscripts/{name}/threads post requestBody":                 NewThread{},
		"/v1/manuscripts/{name}/threads post responses 201":               Posted{},
		"/v1/manuscripts/{name}/anchors post requestBody":                 Anchoring{},
		"/v1/manuscripts/{name}/anchors/find post responses 200":          FoundAnchors{},
		"/v1/manuscripts/{name} patch requestBody":                        DetailsChange{},
		"/v1/manuscripts/{name}/copy post requestBody":                    Copying{},
		"/v1/manuscripts/{name}/copy post responses 201":                  Copied{},
		"/v1/manuscripts/{name}/authors get responses 200":                Authors{},
		"/v1/manuscripts/{name}/edits post requestBody":                   Editing{},
		"/v1/manuscripts/{name}/edits post responses 200":                 Edited{},
		"/v1/manuscripts/{name}/outline get responses 200":                Outline{},
		"/v1/manuscripts/{name}/suggestions get responses 200":            Suggestions{},
		"/v1/changes get responses 200":                                   Feed{},
		"/v1/unshare post requestBody":                                    Link{},
		"/v1/proofs post requestBody":                                     Proofs{},
		"/v1/proofs post responses 200":                                   Proven{},
		"/v1/guest post requestBody":                                      Guest{},
		"/v1/laptops/{laptop} delete responses 200":                       Retiring{},
		"/v1/revocations get responses 200":                               Revocations{},
		"/v1/manuscripts/{name}/versions get responses 200":               Versions{},
		"/v1/manuscripts/{name}/versions post requestBody":                Naming{},
		"/v1/manuscripts/{name}/versions/{id}/changes get responses 200":  Comparison{},
		"/v1/manuscripts/{name}/versions/{id}/restore post requestBody":   Restoring{},
		"/v1/manuscripts/{name}/versions/{id}/restore post responses 200": Restored{},
		"/v1/manuscripts/{name}/versions/{id}/revert post requestBody":    Reverting{},
		"/v1/manuscripts/{name}/versions/{id}/revert post responses 200":  Reverted{},
		"/v1/recovery get responses 200":                                  Recovery{},
		"/v1/cluster get responses 200":                                   Cluster{},
	} {
		content := at(spec, at(spec, spec, "paths"), append(strings.Fields(where), "content")...)
		if len(content) != 1 {
			t.Errorf("%s has %d bodies", where, len(content))
		}
		for media := range content {
			compare(at(spec, content, media, "schema"), reflect.TypeOf(body))
		}
	}
}

func TestTheOpenAPIFileHasExactlyWhatEachRouteTakes(t *testing.T) {
	spec := readSpec(t)
	for _, r := range routes {
		method, path, _ := strings.Cut(r.pattern, " ")
		operation := at(spec, spec, "paths", path, strings.ToLower(method))
		shared, _ := at(spec, spec, "paths", path)["parameters"].([]any)
		own, _ := operation["parameters"].([]any)
		var documented []string
		for _, p := range slices.Concat(shared, own) {
			if p := at(spec, p.(node)); p["in"] == "query" {
				name := p["name"].(string)
				documented = append(documented, name)
				if isFlag := at(spec, p, "schema")["type"] == "boolean"; isFlag != slices.Contains(flags, name) {
					t.Errorf("%s: is %s a flag?", r.pattern, name)
				}
			}
		}
		if slices.Sort(documented); !slices.Equal(documented, parameters[r.pattern]) {
			t.Errorf("%s takes %v, and %v are documented", r.pattern, parameters[r.pattern], documented)
		}
		if hasBody := operation["requestBody"] != nil; hasBody != takesBody(r.pattern) {
			t.Errorf("%s: a body is documented: %v", r.pattern, hasBody)
		}
	}
}
