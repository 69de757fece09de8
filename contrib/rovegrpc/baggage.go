package rovegrpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"

	"rove.example/rove/client"
)

const baggageKey = "baggage"

// baggage is the past of a call to a service that may have only OpenTelemetry.
type baggage struct {
	rove *client.Client
	past client.Token
}

func (b *baggage) putIn(request metadata.MD) {
	request.Set(baggageKey, b.rove.Baggage(request[baggageKey], b.past))
}

// doubtIfPlain takes a call's header and trailer. If a baggage host has answered with no sign of rove, what it has heard is lost.
// It then returns the token that says so.
func (r *replies) doubtIfPlain(parts ...metadata.MD) (doubt string) {
	if r.baggage == nil {
		return ""
	}
	if answer := metadata.Join(parts...); len(answer) > 0 && len(answer[MetadataKey]) == 0 && !isStamped(answer) {
		doubt = r.baggage.rove.BaggageReply()
		r.take(doubt)
	}
	return doubt
}

// wantsSign reports whether a handler's caller would doubt an answer with no sign of rove.
func wantsSign(ctx context.Context) bool {
	lines := metadata.ValueFromIncomingContext(ctx, baggageKey)
	return len(lines) > 0 && strings.HasPrefix(lines[0], "rove=") && len(metadata.ValueFromIncomingContext(ctx, libraryKey)) > 0
}
