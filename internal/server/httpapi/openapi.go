package httpapi

import (
	_ "embed"
	"net/http"
)

//go:embed openapi.yaml
var openAPI []byte

func getOpenAPI(w http.ResponseWriter, _ *http.Request) {
	setType(w, "application/yaml")
	_, _ = w.Write(openAPI) // the caller may have gone
}
