package client_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"rove.example/rove/internal/model/halfclose"
)

// A handler's own limit on a message's size is worth nothing if the middleware keeps what the handler discards.
func TestTheMiddlewareKeepsNoCopyOfAnUploadsMessage(t *testing.T) {
	const size = 16 << 20
	message := append(binary.AppendUvarint([]byte{1<<3 | 2}, size), make([]byte, size)...)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(message)
	packer.Close()
	for flag, body := range [][]byte{message, packed.Bytes()} {
		h := newHops(t)
		head := binary.BigEndian.AppendUint32([]byte{byte(flag)}, uint32(len(body)))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/Parcels/Upload", io.MultiReader(bytes.NewReader(head), bytes.NewReader(body)))
		request.Header = http.Header{"Rove-Messages": {"1"}, "Rove-Stream-Id": {"first"}, "Content-Type": {"application/grpc"}, "Grpc-Encoding": {"gzip"}}
		var before, after runtime.MemStats
		h.handler(func(s served) {
			runtime.ReadMemStats(&before)
			_, _ = io.Copy(io.Discard, s.request.Body)
			runtime.ReadMemStats(&after)
			s.rove.Emit(s.request.Context(), "parcel", "P1", "released")
		}).ServeHTTP(httptest.NewRecorder(), request)
		if taken := after.TotalAlloc - before.TotalAlloc; taken > size/2 {
			t.Errorf("a message of %d bytes on the wire took %d MiB", len(body), taken>>20)
		}
		flush(h.clients...)
		wantPast(t, h.node, "P1", "released")
	}
}

// The call may overtake its stream, whose handler would then find no token.
func TestAHalfCloseWaitsForItsStreamWhereEveryPathHasAPage(t *testing.T) {
	t.Parallel()
	handler, start := newHops(t).handler(func(s served) { write(s, 100) }), time.Now()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, halfclose.Method, http.NoBody)
	request.Header = http.Header{"Rove-Messages": {"1"}, "Rove-Stream-Id": {"overtaken"}}
	if handler.ServeHTTP(httptest.NewRecorder(), request); time.Since(start) < halfclose.SearchTime {
		t.Error("the call was answered although its stream had not come")
	}
}
