package client_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/halfclose"
	"rove.example/rove/internal/verify/known"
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

// pastAfterUnknownCompressor returns the past of a handler's event after one message that this process can't unpack.
func pastAfterUnknownCompressor(t *testing.T, name, packed string) []string {
	h := newHops(t)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/Parcels/Upload", bytes.NewReader(append([]byte{1, 0, 0, 0, byte(len(packed))}, packed...)))
	request.Header = http.Header{"Rove-Messages": {"1"}, "Rove-Stream-Id": {"packed"}, "Content-Type": {"application/grpc"}, "Grpc-Encoding": {name}}
	h.handler(func(s served) {
		_, _ = io.Copy(io.Discard, s.request.Body)
		s.rove.Emit(s.request.Context(), "parcel", "P1", "released")
	}).ServeHTTP(httptest.NewRecorder(), request)
	flush(h.clients...)
	return h.node.Past("P1", "released")
}

func TestAMessageThatCannotBeUnpackedMarksItsHandler(t *testing.T) {
	if past := pastAfterUnknownCompressor(t, "private", "x"); !slices.Equal(past, []string{"missing"}) {
		t.Errorf("the release follows %q", past)
	}
}

// This process does not import rovegrpc. The message is an empty one in zstd.
func TestAnUploadInZstdMarksNothingWithoutRovegrpc(t *testing.T) {
	var broken error
	if len(pastAfterUnknownCompressor(t, "zstd", "\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00")) > 0 {
		broken = errors.New("the handler is marked")
	}
	known.Bug(t, broken)
}
