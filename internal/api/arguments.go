package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// A call that ignored a part of its request would answer another question than was asked, and seem to have succeeded.

// parameters has all that each route takes in its query. Most take none.
var parameters = map[string][]string{
	"GET /v1/manuscripts":                              {"after", "limit", "prefix", "trashed"},
	"GET /v1/manuscripts/{name}/content":               {"at", "force", "format", "from", "section", "suggest", "to", "with_version"}, // so that one address serves an import too
	"DELETE /v1/manuscripts/{name}":                    {"trashed"},
	importRoute:                                        {"ask", "file_name", "force", "format", "suggest", "with_version"},
	"GET /v1/manuscripts/{name}/versions":              {"hourly", "stored_only"},
	"GET /v1/manuscripts/{name}/authors":               {"from", "to"},
	versionContentRoute:                                {"format"},
	"GET /v1/manuscripts/{name}/versions/{id}/changes": {"with"},
	"POST /v1/manuscripts/{name}/uncomment":            {"all"},
	copyBackupRoute:                                    {"from", "to"},
	"GET /v1/changes":                                  {"cursor"},
	"GET /v1/pins":                                     {"by_cut", "limit", "silent_days", "subject"},
	"DELETE /v1/pins":                                  {"silent_days", "subject"},
	"DELETE /v1/laptops/{laptop}":                      {"silent_days", "subject"},
	"POST /v1/revocations":                             {"ahead"},
}

// flags are those that are true or false. Any other value is refused, since either guess may be the harsher one.
var flags = []string{"ahead", "all", "ask", "by_cut", "force", "hourly", "stored_only", "suggest", "trashed", "with_version"}

// bodiless are the routes that take no body, besides every GET and DELETE.
var bodiless = []string{
	"PUT /v1/manuscripts/{name}", "POST /v1/manuscripts/{name}/cut", "POST /v1/manuscripts/{name}/uncomment",
	"POST /v1/manuscripts/{name}/trash", "POST /v1/manuscripts/{name}/untrash",
	"POST /v1/backups", "POST /v1/backups/{id}/confirm",
}

func takesBody(pattern string) bool {
	return !strings.HasPrefix(pattern, "GET ") && !strings.HasPrefix(pattern, "DELETE ") && !slices.Contains(bodiless, pattern)
}

// checkBody refuses one that the route would ignore, unless it is what libraries send for a call with no arguments.
func (r *request) checkBody(route route) error {
	if takesBody(route.pattern) || r.ContentLength == 0 {
		return nil
	}
	body, err := io.ReadAll(r.Body)
	if err == nil && !slices.Contains([]string{"", "{}", "null", `""`}, string(bytes.TrimSpace(body))) {
		return fail(http.StatusBadRequest, "this call takes no body; openapi.yaml has what it takes")
	}
	return err
}

// checkArguments refuses a query or a condition that the route would ignore.
func (r *request) checkArguments(route route) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fail(http.StatusBadRequest, "the query cannot be read (%.100v); escape its values", err)
	}
	known := parameters[route.pattern]
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch values := slices.Compact(query[name]); {
		case !slices.Contains(known, name):
			return fail(http.StatusBadRequest, "this call has no parameter %.40q; it takes %s", name, cmp.Or(strings.Join(known, ", "), "none"))
		case slices.Contains(flags, name) && (len(values) > 1 || values[0] != "true" && values[0] != "false"):
			return fail(http.StatusBadRequest, "%s must be either true or false, not %.20q", name, values)
		case len(values) > 1:
			return fail(http.StatusBadRequest, "%s may have only one value", name)
		}
	}
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		return nil
	} else if tag := r.Header.Get("If-Match"); r.Header.Get("If-None-Match") != "" || tag != "" && tag != "*" && route.pattern != importRoute {
		return fail(http.StatusBadRequest, "nothing was done, since this call cannot check that condition; only an import takes one, in If-Match")
	}
	return nil
}

// flag reports whether the query sets one of the flags.
func (r *request) flag(name string) bool { return r.URL.Query().Get(name) == "true" }

// peekBody returns the body, and leaves it to be read again. The request's key then counts it.
func (r *request) peekBody() ([]byte, error) {
	data, err := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(data))
	r.identify(data)
	return data, err
}

// decodeWithoutNull is decode for a body in which leaving a field out asks for more, such as "all of it", or "outright".
func (r *request) decodeWithoutNull(body any) error {
	data, err := r.peekBody()
	if err != nil {
		return err
	}
	var fields map[string]any
	if json.Unmarshal(data, &fields) != nil || fields == nil {
		return fail(http.StatusBadRequest, "the body is not the JSON object that openapi.yaml describes")
	}
	for name, value := range fields {
		if hasNull(value) {
			return fail(http.StatusBadRequest, "%.40q is null, or has a null; give that a value, or leave it out", name)
		}
	}
	return r.decode(body)
}

func hasNull(value any) bool {
	switch value := value.(type) {
	case []any:
		return slices.ContainsFunc(value, hasNull)
	case map[string]any:
		return slices.ContainsFunc(slices.Collect(maps.Values(value)), hasNull)
	}
	return value == nil
}
