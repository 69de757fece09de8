package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/storage/tracelog"
)

func TestPageIsTheSameWithoutTheTokenButForItsStatus(t *testing.T) {
	h := start(t)
	req := h.request(http.MethodGet, "/", nil)
	req.Header.Del("Authorization")
	if page := h.get("/", 200); page != h.send(req, 401) || !strings.HasPrefix(page, "<!doctype html>") {
		t.Errorf("the page differs, or is none: %.100s", page)
	}
	req.Method = http.MethodPost
	h.refused(h.send(req, 401), schema.Unauthorized, 0)
}

func TestExplanationShowsWhatCouldNotBeRead(t *testing.T) {
	log, err := tracelog.OpenSplit(t.TempDir(), tracelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	h := startWith(t, Options{Trace: log}, (*httptest.Server).Start)
	h.post(`{"entity":"parcel","key":"a/b","type":"released","source":"s","seq":2,"after":{"pay":1},"attrs":{"n":1}}`, 200)
	h.contains(h.get("/v1/monitors/parcel/a%2Fb/explanation", 200),
		`"state":"unreachable"`, `"state":"missing"`, `"nodes":["n1","n2"]`, "The trace logs of n3 could not be read")
	h.refused(h.get("/v1/monitors/parcel/unknown/explanation", 404), schema.NotFound, 0)
	h.refused(h.get("/v1/monitors/parcel/unreachable/explanation", 503), schema.Unavailable, 0)
}
