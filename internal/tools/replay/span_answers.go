package replay

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// answer says whether a call ended with the answer of one of its servers.
type answer uint8

const (
	answered answer = iota
	// perhapsAnswered is for a call whose records can't show that it got an answer, or that it was this server's own.
	perhapsAnswered
	// otherwiseAnswered is for one whose answer may as well have come from a proxy or another attempt, or not at all.
	otherwiseAnswered
	// gaveUp is for one whose failure shows that it stopped waiting.
	gaveUp
)

// answerTo compares what both ends of a call recorded. By OpenTelemetry's conventions a call has failed also if it got a refusal, such as 404.
func answerTo(caller, callee *spanNode) answer {
	got, given := caller.response(), callee.response()
	switch {
	case caller.failed && got == "UNAVAILABLE" && given == got: // the server's own refusal, or else a broken connection
		return perhapsAnswered
	case caller.failed && got == "" && !showsNoAnswer(caller.span, callee.span): // a refusal may be under any tag, or none
		return otherwiseAnswered
	case caller.failed && !isRefusal(got):
		return gaveUp
	case caller.kind == kindClient && len(caller.servers()) > 1:
		return otherwiseAnswered
	case !caller.failed && caller.kind == kindClient && callee.kind == kindServer && !caller.showsAnswer():
		return perhapsAnswered
	case !caller.failed, got == given:
		return answered
	case given == "":
		return perhapsAnswered
	}
	return otherwiseAnswered
}

// showsAnswer reports whether a call recorded that it succeeded. No failure is no evidence, since OpenTelemetry leaves a cancelled call's status unset.
func (s *span) showsAnswer() bool {
	switch got := s.response(); {
	case s.failed:
		return false
	case got == "":
		return !s.unset
	default: // a proxy that has stopped waiting answers 502 or 504
		return got == "OK" || strings.HasPrefix(got, "2") || isRefusal(got) && got != "502" && got != "504"
	}
}

var (
	// errorName matches the names of attributes that describe a failure, and noAnswer what runtimes say of a call that got no answer.
	errorName = regexp.MustCompile(`(?i)error|exception|message|status.?description`)
	noAnswer  = regexp.MustCompile(`(?i)time.?out|timed.?out|deadline.?exceeded|context cancel|abort.?error|` +
		`connection (reset|refused|closed)|broken pipe|socket hang up|\bECONN|\bEOF\b`)
)

// showsNoAnswer reports whether a caller's error is a timeout, a cancellation or a broken connection of its own.
// It may only repeat its server's if that has such an error too, or if it names the server's status.
func showsNoAnswer(caller, callee *span) bool {
	given := callee.response()
	namesStatus := func(text string) bool { return isRefusal(given) && strings.Contains(text, given) }
	return caller.errorSays(noAnswer.MatchString) && !callee.errorSays(noAnswer.MatchString) && !caller.errorSays(namesStatus)
}

// errorSays reports whether any description of a span's failure matches.
func (s *span) errorSays(matches func(string) bool) bool {
	says := func(attrs values) bool {
		for name := range attrs {
			if errorName.MatchString(name) && !strings.Contains(name, "stack") && matches(attrs.text(name)) {
				return true
			}
		}
		return false
	}
	return matches(s.statusMessage) || says(s.attrs) || slices.ContainsFunc(s.marks, func(m mark) bool { return says(m.attrs) })
}

// grpcCodes are gRPC's statuses, by their numbers.
var grpcCodes = strings.Fields(`OK CANCELLED UNKNOWN INVALID_ARGUMENT DEADLINE_EXCEEDED NOT_FOUND ALREADY_EXISTS PERMISSION_DENIED RESOURCE_EXHAUSTED
	FAILED_PRECONDITION ABORTED OUT_OF_RANGE UNIMPLEMENTED INTERNAL UNAVAILABLE DATA_LOSS UNAUTHENTICATED`)

// response returns the name of the span's gRPC status, or the number of its HTTP status, or "".
func (s *span) response() string {
	a := s.attrs
	grpc := strings.ToUpper(cmp.Or(a.text("rpc.grpc.status_code"), a.text("rpc.response.status_code"), a.text("grpc.status_code"), a.text("rpc.connect_rpc.error_code")))
	if code, err := strconv.Atoi(grpc); err == nil && code >= 0 && code < len(grpcCodes) {
		return grpcCodes[code]
	}
	if slices.Contains(grpcCodes, grpc) {
		return grpc
	}
	code := cmp.Or(httpStatus(a.text("http.response.status_code")), httpStatus(a.text("http.status_code")), s.statusColumn)
	if code == 0 && a.text("outcome") != "" { // as Micrometer writes them
		code = httpStatus(a.text("status"))
	}
	if code > 0 {
		return strconv.Itoa(code)
	}
	return ""
}

// isRefusal reports whether a response explains why a call failed. A call with any other may have stopped waiting:
// gRPC's clients make up three statuses themselves, and a proxy writes 499 for a caller that has gone.
func isRefusal(response string) bool {
	if code := httpStatus(response); code > 0 {
		return code >= 300 && code != 499
	}
	return !slices.Contains([]string{"", "OK", "CANCELLED", "DEADLINE_EXCEEDED", "UNAVAILABLE"}, response)
}
