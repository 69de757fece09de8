package otlp

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/replay"
)

const (
	jsonType, protoType = "application/json", "application/x-protobuf"

	// maxBodies are read and mapped at once, each of at most maxBodyBytes once it is decompressed. Only one may pass usualBytes.
	maxBodies                = 8
	usualBytes, maxBodyBytes = 16 << 20, 64 << 20
	// exportTimeout bounds the wait for a turn, and that for the cluster. It is under the 10 s for which SDKs wait.
	exportTimeout = 8 * time.Second
	// readTimeout is as long as a Collector waits.
	readTimeout = 30 * time.Second
)

// receiver serves OTLP over HTTP.
type receiver struct {
	*Source
	out  *delivery.Outlet
	stop context.CancelFunc
	// turns and largeTurn have an entry for each body in hand.
	turns, largeTurn chan struct{}
	taken            atomic.Int64 // spans

	unshared, refused prometheus.Counter
	warned            rate.Sometimes
}

// refusal is a failure that an exporter should not retry.
type refusal struct {
	status int
	error
}

// Run takes spans until ctx ends.
func (s *Source) Run(ctx context.Context, out *delivery.Outlet) error {
	if _, err := out.Announce(ctx, s.Connector()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return err
	}
	if s.tls != nil {
		listener = tls.NewListener(listener, s.tls)
	}
	var running sync.WaitGroup
	defer running.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	r := &receiver{
		Source: s, out: out, stop: stop, turns: make(chan struct{}, maxBodies), largeTurn: make(chan struct{}, 1),
		refused: out.Counter("refused_exports_total", "Exports that were refused for good, so that their spans are lost."), warned: rate.Sometimes{Interval: delivery.WarnInterval},
		unshared: out.Counter("unshared_spans_total", "Spans whose skeletons did not reach their trace's peer."),
	}
	mux, client := http.NewServeMux(), &http.Client{Timeout: postTimeout, Transport: &http.Transport{TLSClientConfig: s.tls}}
	defer client.CloseIdleConnections()
	mux.Handle("POST /v1/traces", r.handle(r.takeSpans))
	for _, p := range s.peers {
		running.Go(func() { r.forward(serving, client, p) })
	}
	mux.Handle("POST "+skeletonsPath+"{name}", r.handle(r.takeSkeletons))
	server := &http.Server{Handler: mux, ReadTimeout: readTimeout, IdleTimeout: 2 * time.Minute, ErrorLog: slog.NewLogLogger(out.Log.Handler(), slog.LevelDebug)}
	running.Go(func() {
		<-serving.Done()
		_ = server.Shutdown(context.Background()) // each request has a timeout
	})
	out.Log.Info("taking spans", "address", listener.Addr().String())
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return ctx.Err()
}

// taker acts on a body.
type taker func(request *http.Request, body []byte, isProto bool) (outcome, error)

func (r *receiver) handle(take taker) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		format, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		result, err := r.admit(request, format, take)
		if err == nil { // however long its body took, so that no retry fails in the same way
			ctx, cancel := context.WithTimeout(request.Context(), exportTimeout)
			defer cancel()
			err = awaitAll(ctx, result.awaited)
		}
		if refused, ok := errors.AsType[refusal](err); ok {
			r.refused.Inc()
			r.warned.Do(func() { r.out.Log.Warn("an export was refused", "from", request.RemoteAddr, "cause", err) })
			writeFailure(w, refused.status, format, err.Error())
		} else if err != nil {
			writeFailure(w, http.StatusServiceUnavailable, format, "the cluster has not acknowledged all events: send them again")
		} else {
			writeSuccess(w, format, result)
		}
	}
}

func awaitAll(ctx context.Context, awaited []<-chan struct{}) error {
	for _, done := range awaited {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func awaitTurn(ctx context.Context, turns chan<- struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	select {
	case turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *receiver) admit(request *http.Request, format string, take taker) (none outcome, _ error) {
	if r.token != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+r.token)) != 1 {
		return none, refusal{http.StatusUnauthorized, errors.New("the header Authorization lacks this connector's bearer token")}
	}
	if r.token == "" && !schema.IsOwnHost(request.Host, r.listen) {
		return none, refusal{http.StatusForbidden, errors.New("a connector with no token answers only to its address, or to localhost")}
	}
	if format != jsonType && format != protoType {
		return none, refusal{http.StatusUnsupportedMediaType, errors.New("the Content-Type must be " + protoType + " or " + jsonType)}
	}
	if err := awaitTurn(request.Context(), r.turns); err != nil {
		return none, err
	}
	defer func() { <-r.turns }()
	plain, err := decompress(request)
	if err != nil {
		return none, err
	}
	var body bytes.Buffer
	if err = readUpTo(&body, plain, usualBytes); err == nil && body.Len() > usualBytes {
		if err := awaitTurn(request.Context(), r.largeTurn); err != nil {
			return none, err
		}
		defer func() { <-r.largeTurn }()
		err = readUpTo(&body, plain, maxBodyBytes)
	}
	if err != nil {
		return none, err
	} else if body.Len() > maxBodyBytes {
		return none, refusal{http.StatusRequestEntityTooLarge, fmt.Errorf("the body is over %d MiB: export smaller batches", maxBodyBytes>>20)}
	}
	return take(request, body.Bytes(), format == protoType)
}

func decompress(request *http.Request) (io.Reader, error) {
	switch encoding := strings.ToLower(request.Header.Get("Content-Encoding")); encoding {
	case "gzip":
		plain, err := gzip.NewReader(request.Body)
		return plain, blameBody(err)
	case "", "identity":
		return request.Body, nil
	default:
		return nil, refusal{http.StatusUnsupportedMediaType, fmt.Errorf("the Content-Encoding %.20q is not gzip", encoding)}
	}
}

// readUpTo goes one byte past a size, if there is so much.
func readUpTo(body *bytes.Buffer, plain io.Reader, size int) error {
	_, err := body.ReadFrom(io.LimitReader(plain, int64(size+1-body.Len())))
	return blameBody(err)
}

// blameBody makes a refusal of a failure to read, unless that was the network's.
func blameBody(err error) error {
	if _, slow := errors.AsType[net.Error](err); err == nil || slow {
		return err
	}
	return refusal{http.StatusBadRequest, err}
}

func (r *receiver) takeSpans(request *http.Request, body []byte, isProto bool) (result outcome, _ error) {
	spans, err := replay.ReadOTLP(body, isProto)
	if err != nil {
		return result, refusal{http.StatusBadRequest, fmt.Errorf("the body is not an export of traces: %w", err)}
	}
	if over := int(r.taken.Add(int64(len(spans)))) - r.out.Preview; r.out.Preview > 0 && over >= 0 {
		spans = spans[:max(len(spans)-over, 0)]
		defer r.stop()
	}
	r.out.Records.Add(float64(len(spans)))
	var mapper mapping.Mapper
	var skeletons []*skeleton
	batch := delivery.NewBatch()
	for i, span := range spans {
		k, failure := r.translate(&mapper, span, func(e *event.Event, at time.Time) {
			batch.Date(delivery.Stated(at, time.Now()))
			batch.Add(e, false)
		})
		if failure != nil {
			at := span.Skeleton()
			name := fmt.Sprintf("%.80s", at.Trace+"/"+at.Span)
			r.out.Reject(name, failure, span.Content())
			result.rejected, result.cause = result.rejected+1, cmp.Or(result.cause, fmt.Sprintf("%s: %.200v", name, failure))
		}
		if k != nil {
			skeletons = append(skeletons, k)
		}
		if batch.Full() || i == len(spans)-1 {
			if err := r.send(request.Context(), batch); err != nil {
				return result, err
			}
			result.awaited, batch = append(result.awaited, batch.Done()), delivery.NewBatch()
		}
	}
	if r.out.Preview == 0 {
		r.share(skeletons)
	}
	r.out.SyncRejects()
	return result, nil
}

func (r *receiver) send(ctx context.Context, batch *delivery.Batch) error {
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	batch.Awaited = true
	err := r.out.Send(ctx, batch)
	if err == nil {
		r.open.add(batch.Done())
	}
	return err
}

func (r *receiver) takeSkeletons(request *http.Request, body []byte, _ bool) (none outcome, _ error) {
	i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.name == request.PathValue("name") })
	if i < 0 {
		return none, refusal{http.StatusConflict, errors.New("the sender has other peers than this connector")}
	}
	var skeletons []*skeleton
	if json.Unmarshal(body, &skeletons) != nil || slices.ContainsFunc(skeletons, isDamaged) {
		return none, refusal{http.StatusBadRequest, errors.New("the body is not a list of skeletons")}
	}
	r.add(r.peers[i].name, skeletons)
	return none, nil
}

func isDamaged(k *skeleton) bool {
	return k == nil || !k.Valid() || slices.ContainsFunc(k.Links, func(m replay.Moment) bool { return !m.Valid() })
}
