package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
)

// flags are the options of a query that are true or false.
var flags = []string{"ahead", "all", "ask", "by_cut", "force", "stored_only", "suggest", "with_version"}

// checkFlags refuses any other value, since either guess may be the harsher one.
func (r *request) checkFlags() error {
	query := r.URL.Query()
	for _, name := range flags {
		for _, value := range query[name] {
			if value != "true" && value != "false" || value != query.Get(name) {
				return fail(http.StatusBadRequest, "%s must be either true or false, not %.20q", name, query[name])
			}
		}
	}
	return nil
}

// flag reports whether the query sets one of the flags.
func (r *request) flag(name string) bool { return r.URL.Query().Get(name) == "true" }

// decodeWithoutNull is decode for a body in which a field that is left out means "all of it".
func (r *request) decodeWithoutNull(body any) error {
	data, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	var fields map[string]any
	if json.Unmarshal(data, &fields) != nil || fields == nil {
		return fail(http.StatusBadRequest, "the body is not the JSON object that openapi.yaml describes")
	}
	for name, value := range fields {
		if value == nil {
			return fail(http.StatusBadRequest, "%.40q is null; give it a value, or leave it out", name)
		}
	}
	r.Body = io.NopCloser(bytes.NewReader(data))
	return r.decode(body)
}
