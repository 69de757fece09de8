// Package roveotel carries rove's causal context wherever OpenTelemetry carries trace context.
//
//	otel.SetTextMapPropagator(propagation.NewCompositeTextMapPropagator(
//		propagation.TraceContext{}, roveotel.Propagator(rove)))
//
// OpenTelemetry propagates one way, with requests and messages. For order that
// comes back in a response, use the HTTP middleware or the gRPC interceptors,
// alone or beside this.
package roveotel

import (
	"context"
	"slices"
	"strings"

	"go.opentelemetry.io/otel/propagation"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
)

const field = "rove-context"

// Propagator returns a propagator that uses the same header as rove's own middleware. A propagator is not
// told where a carrier goes, so it seals every token: only clients with the same secret can read it.
func Propagator(rove *client.Client) propagation.TextMapPropagator {
	return propagator{rove, client.Anyone}
}

// PlainPropagator writes tokens that anyone can read, and so can clients that know no sealed tokens.
// Give it only to instrumentation whose carriers stay among your own services.
func PlainPropagator(rove *client.Client) propagation.TextMapPropagator {
	return propagator{rove, client.Insiders}
}

type propagator struct {
	rove *client.Client
	to   client.Audience
}

// extractedKey gives the text that a context was extracted from, and so follows already.
type extractedKey struct{}

func textOf(carrier propagation.TextMapCarrier) string {
	if many, ok := carrier.(propagation.ValuesGetter); ok {
		return strings.Join(many.Values(field), ",")
	}
	return carrier.Get(field)
}

func (p propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	past := p.rove.Past(ctx)
	if past == (client.Token{}) {
		p.markLeftOver(carrier)
		return
	}
	past, what := p.withStored(ctx, past, carrier)
	p.write(past, what, carrier)
}

func (p propagator) write(past client.Token, what writing, carrier propagation.TextMapCarrier) {
	text := p.rove.RequestHeader(past, p.to)
	written.add(text, what)
	carrier.Set(field, text)
}

// markLeftOver is Inject for work with no past. What Inject last wrote in this very carrier may be an earlier message's.
func (p propagator) markLeftOver(carrier propagation.TextMapCarrier) {
	text := textOf(carrier)
	if text == "" {
		return
	}
	identity := identityOf(carrier)
	if earlier, own := written.find(text, identity); own && identity.Value() != nil && identity == earlier.carrier {
		stored := p.read(earlier.foreign)
		p.write(stored.Join(p.read(marksFor(p.read(text), stored, false))), writing{carrier: identity, foreign: earlier.foreign}, carrier)
	}
}

// withStored adds the token that a carrier has already. One that Inject wrote in this process may be a stored message's,
// or be left over from a carrier that is used again. In the same carrier it counts as left over. In another its keys are marked.
func (p propagator) withStored(ctx context.Context, past client.Token, carrier propagation.TextMapCarrier) (client.Token, writing) {
	text, now := textOf(carrier), writing{carrier: identityOf(carrier)}
	if text == "" || ctx.Value(extractedKey{}) == text {
		return past, now
	}
	earlier, own := written.find(text, now.carrier)
	if now.foreign = text; own {
		now.foreign = earlier.foreign
	}
	past = p.read(now.foreign).Join(past)
	switch {
	case !own:
	case now.carrier.Value() != nil && now.carrier == earlier.carrier:
		now.marks = marksFor(p.read(earlier.marks), past, false)
	default:
		now.marks = marksFor(p.read(text), past, earlier.marks != "")
	}
	return p.rove.Narrow(past.Join(p.read(now.marks))), now
}

func (p propagator) read(text string) client.Token {
	return client.TokenOf(p.rove.Import(context.Background(), text))
}

// marksFor returns a text that marks the keys that only the stored token lists. If that has such marks
// itself, they are dropped, or else they would pile up in a carrier that is used again and again.
func marksFor(stored, past client.Token, hasMarks bool) string {
	all, _ := causal.Parse(stored.String()) // with an error it is lossy
	listed, _ := causal.Parse(past.String())
	marks, onlyMark := causal.Token{Lossy: all.Lossy && !hasMarks}, causal.Clock{}.Forget().Latest
	for _, clock := range all.Clocks {
		if !listed.Has(clock.Entity, clock.Key) && (!hasMarks || !slices.Equal(clock.Latest, onlyMark)) {
			marks.Clocks = append(marks.Clocks, causal.Clock{Entity: clock.Entity, Key: clock.Key, Latest: onlyMark})
		}
	}
	return marks.String()
}

func (p propagator) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	text := textOf(carrier)
	if text == "" {
		return ctx
	}
	return p.rove.Import(context.WithValue(ctx, extractedKey{}, text), text)
}

func (propagator) Fields() []string { return []string{field} }
