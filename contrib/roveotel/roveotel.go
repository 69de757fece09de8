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

	"go.opentelemetry.io/otel/propagation"

	"rove.example/rove/client"
)

const field = "rove-context"

// Propagator returns a propagator that uses the same header as rove's own middleware.
func Propagator(rove *client.Client) propagation.TextMapPropagator { return propagator{rove} }

type propagator struct{ rove *client.Client }

func (p propagator) Inject(ctx context.Context, carrier propagation.TextMapCarrier) {
	if text := p.rove.Header(ctx); text != "" {
		carrier.Set(field, text)
	}
}

func (p propagator) Extract(ctx context.Context, carrier propagation.TextMapCarrier) context.Context {
	if many, ok := carrier.(propagation.ValuesGetter); ok {
		return p.rove.Import(ctx, many.Values(field)...)
	}
	return p.rove.Import(ctx, carrier.Get(field))
}

func (propagator) Fields() []string { return []string{field} }
