package replay

import (
	"slices"
	"strconv"
	"strings"
)

// spanKind is a kind of OpenTelemetry's, in lower case, or "" if none is recorded.
type spanKind string

const (
	kindInternal spanKind = "internal"
	kindServer   spanKind = "server"
	kindClient   spanKind = "client"
	kindProducer spanKind = "producer"
	kindConsumer spanKind = "consumer"
)

// word spells a kind, a status or a flag in one way. Tables write a number such as 2 as 2.0.
func word(text string) string { return columnKey(strings.TrimSuffix(text, ".0")) }

// parseKind reads a name such as CLIENT or SPAN_KIND_CLIENT, or OTLP's number.
func parseKind(text string) spanKind {
	name := strings.TrimPrefix(word(text), "spankind")
	for i, kind := range []spanKind{kindInternal, kindServer, kindClient, kindProducer, kindConsumer} {
		if name == string(kind) || name == strconv.Itoa(i+1) {
			return kind
		}
	}
	return ""
}

// parseStatus reads a status such as ERROR or STATUS_CODE_ERROR, OTLP's number for it, or HTTP's.
// As in OpenTelemetry, a status from 400 to 499 is a failure for all but the server. One that is not known counts as a failure.
func parseStatus(text string, kind spanKind) (failed, known bool) {
	if code := httpStatus(text); code > 0 {
		return code >= 500 || code >= 400 && kind != kindServer, true
	}
	status := statusWord(text)
	switch {
	case strings.HasPrefix(text, "-") && status != "":
		return true, false
	case noValue.MatchString(text), slices.Contains([]string{"", "0", "1", "noerror", "nil", "null", "ok", "success", "unset"}, status):
		return false, true
	}
	return true, slices.Contains([]string{"2", "error", "failed", "failure"}, status)
}

func statusWord(text string) string { return strings.TrimPrefix(word(text), "statuscode") }

// isOK reports whether a status of OpenTelemetry's says that all went well. Most spans have none.
func isOK(text string) bool { return slices.Contains([]string{"1", "ok"}, statusWord(text)) }

// leaveStatusUnset reports whether these are the attributes of such a span, as other formats than OTLP have it.
func (v values) leaveStatusUnset() bool {
	for name := range v {
		if strings.HasPrefix(name, "otel.") || strings.HasPrefix(name, "telemetry.sdk.") {
			return !isOK(v.text("otel.status_code"))
		}
	}
	return false
}

// httpStatus returns 0 for any other text.
func httpStatus(text string) int {
	if code, _ := strconv.Atoi(strings.TrimSuffix(text, ".0")); code >= 100 && code < 600 {
		return code
	}
	return 0
}

// isError reads a flag, or a message that is there only after a failure.
func isError(text string) bool {
	flag := word(text)
	return !noValue.MatchString(flag) && !slices.Contains([]string{"0", "f", "false", "n", "no", "noerror", "nil", "ok", "success", "unset"}, flag)
}

// lostParts are the counts, as columnKey spells them, of what an SDK threw away when a span passed its limits.
var lostParts = []string{"droppedeventscount", "droppedlinkscount", "droppedattributescount", "eventdroppedattributescount", "droppedlogcount"}

// reportLoss reports whether the attributes hold such a count, which formats other than OTLP have as a tag, a log's field or a column.
func (v values) reportLoss() bool {
	for name := range v {
		if strings.Contains(name, "ropped") && slices.Contains(lostParts, strings.TrimPrefix(columnKey(name), "otel")) && isError(v.text(name)) {
			return true
		}
	}
	return false
}
