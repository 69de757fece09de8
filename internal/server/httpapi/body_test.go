package httpapi

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/ingest"
)

// beginUpload sends the head of a post and the start of its body.
func (h *harness) beginUpload(length int, start string) net.Conn {
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	h.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", testToken, length, start)
	h.must(err)
	return conn
}

func TestUploadsThatBarelyBeganHoldLittleRoomAndMayFinish(t *testing.T) {
	h := start(t)
	h.keepNoRecord()
	const uploads = 250
	body := paddedLine("paid", 100_000)
	var last net.Conn
	for range uploads {
		last = h.beginUpload(len(body), body[:100])
	}
	h.eventually("all hold their first room", func() bool { return h.server.ingest.Load().Bytes == uploads*firstChunk })
	h.post(line("A", "paid"), 200)
	_, err := last.Write([]byte(body[100:]))
	h.must(err)
	resp, err := http.ReadResponse(bufio.NewReader(last), nil)
	h.must(err)
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Errorf("a slow upload that held up nobody got %s", resp.Status)
	}
}

func TestStalledUploadsGiveWayToOthers(t *testing.T) {
	h := start(t)
	h.keepNoRecord()
	for held := ingest.LightBytes; held <= ingest.BudgetBytes; held += ingest.LightBytes {
		h.beginUpload(ingest.LightBytes, strings.Repeat(" ", 2*firstChunk))
		h.eventually("the upload holds its room", func() bool { return h.server.ingest.Load().Bytes == held })
	}
	h.post(line("A", "paid"), 200)
}

func TestGzipBodiesAreReadWithinTheLimit(t *testing.T) {
	h := start(t)
	zipped := func(text string) []byte {
		var out bytes.Buffer
		w := gzip.NewWriter(&out)
		_, err := w.Write([]byte(text))
		h.must(err)
		h.must(w.Close())
		return out.Bytes()
	}
	send := func(method, path, encoding string, body []byte, status int) string {
		req := h.request(method, path, bytes.NewReader(body))
		req.Header.Set("Content-Encoding", encoding)
		return h.send(req, status)
	}
	post := func(encoding string, body []byte, status int) string {
		return send(http.MethodPost, "/v1/events", encoding, body, status)
	}
	good := zipped(strings.Repeat(line("A", "paid"), 1000))
	h.refused(post("gzip", good[:len(good)-3], 400), schema.BadRequest, 0)
	h.contains(post("gzip", []byte(line("A", "paid")), 400), "gzip")
	h.refused(post("gzip", zipped(strings.Repeat("\n", event.MaxBodyBytes+1)), 413), schema.TooLarge, 0)
	h.refused(post("br", good, 415), schema.UnsupportedEncoding, 0)
	if got := h.taken(); len(got) > 0 {
		t.Errorf("submitted %d events of bad bodies", len(got))
	}
	h.contains(post("GZIP", good, 200), `{"acked":1000}`)
	send(http.MethodPut, "/v1/rules", "gzip", zipped(testRules), 200)
}

func TestHeadOfAFollowedStreamFreesItsConnection(t *testing.T) {
	h := start(t)
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for _, req := range []*http.Request{h.request(http.MethodHead, "/v1/verdicts?follow=true", nil), h.request(http.MethodGet, readyPath, nil)} {
		h.must(req.Write(conn))
		resp, err := http.ReadResponse(answers, req)
		h.must(err)
		h.must(resp.Body.Close())
		if resp.StatusCode != http.StatusOK {
			t.Errorf("%s %s: %s", req.Method, req.URL, resp.Status)
		}
	}
}
