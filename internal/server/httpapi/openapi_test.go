package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

// description is openapi.yaml, made strict: an answer may have no field that it leaves out.
var description = sync.OnceValues(func() (*openapi3.T, error) {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		return nil, err
	}
	err = doc.Validate(context.Background())
	for _, s := range doc.Components.Schemas {
		forbidOtherFields(s)
	}
	return doc, err
})

func forbidOtherFields(s *openapi3.SchemaRef) {
	if s == nil {
		return
	}
	if len(s.Value.Properties) > 0 {
		s.Value.WithoutAdditionalProperties()
	}
	forbidOtherFields(s.Value.Items)
	for _, property := range s.Value.Properties {
		forbidOtherFields(property)
	}
}

// describedPath returns the description's spelling of a request's path.
func describedPath(req *http.Request) string {
	rest, isMonitor := strings.CutPrefix(req.URL.EscapedPath(), monitorsPath)
	switch {
	case strings.HasPrefix(req.URL.Path, ruleSetsPath+"/"):
		return ruleSetPath + strings.TrimPrefix(req.URL.Path, ruleSetsPath+"/"+setIn(req.URL.Path))
	case !isMonitor:
		return req.URL.Path
	case strings.Count(rest, "/") == 2:
		return monitorsPath + "{entity}/{key}" + rest[strings.LastIndexByte(rest, '/'):]
	}
	return monitorsPath + "{entity}/{key}"
}

// checkAgainstOpenAPI sees every answer in this package's tests.
func checkAgainstOpenAPI(h *harness, req *http.Request, resp *http.Response, body []byte) {
	h.Helper()
	doc, err := description()
	h.must(err)
	path := doc.Paths.Value(describedPath(req))
	if path == nil || path.GetOperation(req.Method) == nil {
		return // TestOpenAPIListsEveryRoute shows that this is no call of the interface
	}
	described := path.GetOperation(req.Method).Responses.Status(resp.StatusCode)
	if described == nil {
		h.Fatalf("%s %s: status %d is not described", req.Method, req.URL.Path, resp.StatusCode)
	}
	for name := range described.Value.Headers {
		if resp.Header.Get(name) == "" {
			h.Errorf("%s %s: no header %s", req.Method, req.URL.Path, name)
		}
	}
	contentType := resp.Header.Get("Content-Type")
	content := described.Value.Content.Get(contentType)
	switch {
	case content == nil:
		h.Errorf("%s %s: type %q is not described", req.Method, req.URL.Path, contentType)
	case contentType == "application/json":
		checkJSON(h, content.Schema, string(body))
	case contentType == "application/x-ndjson":
		for line := range strings.Lines(string(body)) {
			if strings.HasPrefix(line, `{"cursor"`) {
				checkJSON(h, doc.Components.Schemas["CursorLine"], line)
			} else {
				checkJSON(h, doc.Components.Schemas["Verdict"], line)
			}
		}
	}
}

func checkJSON(h *harness, s *openapi3.SchemaRef, text string) {
	h.Helper()
	var value any
	h.must(json.Unmarshal([]byte(text), &value))
	h.must(s.Value.VisitJSON(value))
}

func TestOpenAPIListsEveryRoute(t *testing.T) {
	h := start(t)
	doc, err := description()
	h.must(err)
	var described, served []string
	for path, item := range doc.Paths.Map() {
		for method := range item.Operations() {
			if strings.HasPrefix(path, monitorsPath) {
				path = monitorsPath
			}
			described = append(described, method+" "+path)
		}
	}
	for path, handlers := range h.server.routes() {
		for method := range handlers {
			served = append(served, method+" "+path)
		}
	}
	served = append(served, "GET /") // the page comes before the routes, since it is the body of a 401 too
	slices.Sort(described)
	if slices.Sort(served); !slices.Equal(slices.Compact(described), served) {
		t.Errorf("described: %v\nserved: %v", described, served)
	}
	for code := range statusOf {
		checkJSON(h, doc.Components.Schemas["Error"].Value.Properties["code"], `"`+string(code)+`"`)
	}
	h.contains(h.get("/v1/openapi.yaml", 200), "openapi: 3.0.3")
}
