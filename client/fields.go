package client

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
)

const (
	// HeaderName is the HTTP header that carries a token, in requests and in responses.
	HeaderName = "Rove-Context"
	// streamHeader is "open" in a response whose header left before its handler had written all of it, and then
	// "end" in the trailer, beside the handler's last token. It is "whole" in any other response, so that
	// a gateway knows that it may wait for the end. It starts with "call" in a request.
	streamHeader = "Rove-Stream"
	// doubtHeader says that even the header of an open response may tell of events that only the trailer names.
	doubtHeader = "Rove-Doubt"
	// takenHeader is Transport's name for an open response. A gateway that copies it shows
	// its middleware which stream it relays. It is not meant for the wire.
	takenHeader = "Rove-Taken"

	// A Content-Length leaves no room for a trailer in HTTP/1.1, so an open response moves it to lengthHeader,
	// as "rove-length=LENGTH;ENCODING". Proxies drop that field, so it can't outlive a change to the body.
	lengthHeader = "Keep-Alive"
	lengthPrefix = "rove-length="
)

// callFields returns the lines of a request's streamHeader. The second names its host, for takeCallHost.
func callFields(r *http.Request) []string { return []string{"call", "@" + cmp.Or(r.Host, r.URL.Host)} }

// putsBack reports whether a caller completes a response's token with its request's. Those that name a host do.
func putsBack(r *http.Request) bool {
	return strings.Contains(strings.Join(r.Header.Values(streamHeader), ","), "@")
}

// takeCallHost reports whether a request was sent again by a gateway that does not say so, as a real proxy would.
// That shows by another host or by joined lines, and such a gateway may copy lengthHeader too.
// It blanks the host, since a handler that copies the request has the middleware to look after that field.
func takeCallHost(r *http.Request) (copiedBlindly bool) {
	lines := r.Header.Values(streamHeader)
	for i, line := range lines {
		if before, host, _ := strings.Cut(line, "@"); host != "" {
			copiedBlindly = !strings.EqualFold(host, r.Host) || strings.Contains(before, ",")
			lines[i] = line[:len(before)+1]
		}
	}
	return copiedBlindly && r.Header.Get("Via")+r.Header.Get("Forwarded")+r.Header.Get("X-Forwarded-For") == ""
}

// asLength returns 0 for text that is no length.
func asLength(text string) int64 {
	length, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0
	}
	return max(0, length)
}

// statedLength returns -1 if a header has none.
func statedLength(header http.Header) int64 {
	if text := header.Get("Content-Length"); text == "0" || asLength(text) > 0 {
		return asLength(text)
	}
	return -1
}

func moveLength(header http.Header) {
	header.Set(lengthHeader, lengthPrefix+header.Get("Content-Length")+";"+header.Get("Content-Encoding"))
	header.Del("Content-Length")
}

// takeLength removes a moved length. It returns 0 if there is none, or if an outer layer has encoded the body since.
func takeLength(header http.Header) int64 {
	moved, ok := strings.CutPrefix(header.Get(lengthHeader), lengthPrefix)
	if !ok {
		return 0
	}
	header.Del(lengthHeader)
	length, encoding, _ := strings.Cut(moved, ";")
	if encoding != header.Get("Content-Encoding") {
		return 0
	}
	return asLength(length)
}

func headerSize(header http.Header) (size int) {
	for name, values := range header {
		for _, value := range values {
			size += len(name) + len(": \r\n") + len(value)
		}
	}
	return size
}
