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
	"reflect"
	"strings"

	"go.opentelemetry.io/otel/propagation"

	"rove.example/rove/client"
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

func valuesOf(carrier propagation.TextMapCarrier, name string) []string {
	if many, ok := carrier.(propagation.ValuesGetter); ok {
		return many.Values(name)
	}
	return []string{carrier.Get(name)}
}

// Inject writes ctx's past in place of any token that the carrier has. That one may be a stored
// message's, or be left over from an earlier message. So the keys for which it has news become unsure.
func (p propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	past := p.rove.ShortPast(ctx)
	if text := strings.Join(valuesOf(carrier, field), ","); text != "" && ctx.Value(extractedKey{}) != text {
		past = past.Join(past.Doubts(client.TokenOf(p.rove.Import(context.Background(), text))))
	}
	if text := p.rove.RequestHeader(past, p.to); text != "" {
		carrier.Set(field, text)
	}
}

// Extract gives each message a flow of its own, even if it has no token. A request that has passed rove's middleware has one already.
func (p propagator) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	text := strings.Join(client.TokensIn(func(name string) []string { return valuesOf(carrier, strings.ToLower(name)) }), ",")
	ctx = context.WithValue(ctx, extractedKey{}, text)
	header, _ := carrier.(propagation.HeaderCarrier)
	switch served := client.ServedHeader(ctx); {
	case served == nil || header == nil:
	case reflect.ValueOf(header).Pointer() == reflect.ValueOf(served).Pointer():
		return ctx
	case text == strings.Join(client.TokensIn(served.Values), ","): // as in a clone of the request
		return p.rove.Import(ctx)
	}
	return p.rove.Import(ctx, text)
}

func (propagator) Fields() []string { return []string{field} }
