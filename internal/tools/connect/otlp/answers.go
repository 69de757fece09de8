package otlp

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// The messages that answer an export are spelled out here, since their packages would bring in all of gRPC.

// outcome is what a request has led to.
type outcome struct {
	// awaited are closed once its events are acknowledged.
	awaited []<-chan struct{}
	// rejected counts the spans that could not be mapped, and cause is that of the first.
	rejected int
	cause    string
}

// writeSuccess answers with an ExportTraceServiceResponse.
func writeSuccess(w http.ResponseWriter, format string, o outcome) {
	var message []byte
	fields := map[string]any{}
	if o.rejected > 0 {
		cause := strings.ToValidUTF8(o.cause, "?")
		partial := appendText(protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), uint64(o.rejected)), 2, cause)
		message = appendText(nil, 1, string(partial))
		fields["partialSuccess"] = map[string]string{"rejectedSpans": strconv.Itoa(o.rejected), "errorMessage": cause}
	}
	write(w, http.StatusOK, format, message, fields)
}

// writeFailure answers with a Status, whose code OTLP does not use.
func writeFailure(w http.ResponseWriter, status int, format, cause string) {
	cause = strings.ToValidUTF8(cause, "?")
	write(w, status, format, appendText(nil, 2, cause), map[string]any{"message": cause})
}

func appendText(b []byte, field protowire.Number, text string) []byte {
	return protowire.AppendString(protowire.AppendTag(b, field, protowire.BytesType), text)
}

func write(w http.ResponseWriter, status int, format string, message []byte, fields map[string]any) {
	if format != protoType {
		format = jsonType
		message, _ = json.Marshal(fields) // strings can't fail
	}
	w.Header().Set("Content-Type", format)
	w.WriteHeader(status)
	_, _ = w.Write(message) // an exporter that misses this repeats its spans
}
