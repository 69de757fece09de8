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

func (p propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	if text := p.rove.RequestHeader(p.rove.Past(ctx), p.to); text != "" {
		carrier.Set(field, text)
	}
}

func (p propagator) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	text := carrier.Get(field)
	if many, ok := carrier.(propagation.ValuesGetter); ok {
		text = strings.Join(many.Values(field), ",")
	}
	if text == "" {
		return ctx
	}
	return p.rove.Import(ctx, text)
}

func (propagator) Fields() []string { return []string{field} }
