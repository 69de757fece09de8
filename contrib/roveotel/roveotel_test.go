package roveotel_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"go.opentelemetry.io/otel/propagation"

	"rove.example/rove/contrib/roveotel"
	"rove.example/rove/internal/stream/streamtest"
)

func TestMessagesCarryOrder(t *testing.T) {
	for _, carrier := range []propagation.TextMapCarrier{propagation.MapCarrier{}, propagation.HeaderCarrier{}} {
		fleet := streamtest.NewFleet(t)
		producer, consumer := fleet.Client(), fleet.Client()
		both := propagation.NewCompositeTextMapPropagator(propagation.TraceContext{}, roveotel.Propagator(producer))
		both.Inject(producer.Emit(t.Context(), "parcel", "P1", "cleared"), carrier)
		consumer.Emit(roveotel.Propagator(consumer).Extract(t.Context(), carrier), "parcel", "P1", "paid")
		fleet.WantPast("P1", "paid", "cleared")
	}
}

// Tracing middleware often sits inside rove's, and must not cut the way back.
func TestInsideTheMiddleware(t *testing.T) {
	fleet := streamtest.NewFleet(t)
	caller, callee := fleet.Client(), fleet.Client()
	server := httptest.NewServer(callee.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		callee.Emit(roveotel.Propagator(callee).Extract(r.Context(), propagation.HeaderCarrier(r.Header)), "parcel", "P1", "paid")
	})))
	defer server.Close()
	ctx := caller.Emit(t.Context(), "parcel", "P1", "cleared")
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := caller.Transport(nil).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	caller.Emit(ctx, "parcel", "P1", "released")
	fleet.WantPast("P1", "released", "cleared", "paid")
}
