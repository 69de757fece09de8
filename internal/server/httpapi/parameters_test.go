package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
)

func TestNoParameterOrConditionIsIgnored(t *testing.T) {
	h := start(t)
	for path, handlers := range h.server.routes() {
		for method := range handlers {
			if strings.HasPrefix(path, "/v1/") {
				h.contains(h.call(method, path+"?pretend=true", "", http.StatusBadRequest), "pretend")
			}
		}
	}
	h.contains(h.get(verdictsPath+"?rule=a&rule=b", http.StatusBadRequest), "only once")

	form := h.request(http.MethodPost, verdictsPath, strings.NewReader("key=P1"))
	form.Header.Set("Content-Type", schema.FormType)
	h.contains(h.send(form, http.StatusBadRequest), "key")

	put := h.request(http.MethodPut, "/v1/rules", strings.NewReader("entity: a\nrules: [{name: r, never: b}]"))
	put.Header.Set("If-Unmodified-Since", "Fri, 01 Jan 2027 00:00:00 GMT")
	h.contains(h.send(put, http.StatusBadRequest), "If-Unmodified-Since")

	h.contains(h.call(http.MethodPost, withdrawPath+"?dry_run=true", "", http.StatusBadRequest), "dry_run")
	withdrawal := h.request(http.MethodPost, withdrawPath+"?entity=parcel&rule=r", nil)
	withdrawal.Header.Set("If-Match", `"1"`)
	h.contains(h.send(withdrawal, http.StatusBadRequest), "If-Match")
}
