package otlp

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/replay"
)

const (
	skeletonsPath = "/rove/skeletons/"
	// A peer's queue has so many posts, of so many skeletons each.
	queuedPosts   = 256
	postSkeletons = 512
	postTimeout   = 3 * time.Second

	// endBit is set in the call of a span's end.
	endBit = 1
	// The call of a span's own event has its fingerprint in these bits. The rest are a hash of its id.
	fingerprintBits, serverBit = 0xfffe, 2
	// A reference stands for all before its moment, or for that moment's own events too.
	markBefore, markThrough = 2, 3
)

// peer is a connector that gathers a share of all traces.
type peer struct {
	// name is that of the writer that answers for them.
	name string
	// url is nil for a connector that works alone.
	url   *url.URL
	posts chan []*skeleton
}

func writerOf(identity string) string {
	return "spans." + strconv.FormatUint(xxhash.Sum64String(identity), 36)
}

func newPeer(at *url.URL) *peer {
	return &peer{writerOf(at.String()), at, make(chan []*skeleton, queuedPosts)}
}

type peers []*peer

func (all peers) of(trace string) *peer { return all[xxhash.Sum64String(trace)%uint64(len(all))] }

// reference is to the trace's peer, unless there is an alias.
func (all peers) reference(alias, trace string, call, mark uint64) event.ID {
	return event.Reference{Writer: cmp.Or(alias, all.of(trace).name) + "/" + trace, Call: call, Mark: mark}.ID()
}

// spanIn returns what all calls for one span's id have in common.
func spanIn(call uint64) uint64 { return call &^ (fingerprintBits | endBit) }

func callOf(m replay.Moment) uint64 {
	call := spanIn(xxhash.Sum64String(m.Span) >> 1)
	if m.End {
		call |= endBit
	}
	return call
}

// share sends each skeleton on its way to its trace's peer, and never waits.
func (r *receiver) share(skeletons []*skeleton) {
	shares := map[*peer][]*skeleton{}
	for _, k := range skeletons {
		p := r.peers.of(k.Trace)
		shares[p] = append(shares[p], k)
	}
	for p, share := range shares {
		if p.url == nil {
			r.add(p.name, share)
			continue
		}
		for some := range slices.Chunk(share, postSkeletons) {
			select {
			case p.posts <- some:
			default:
				r.lose(p, some, errors.New("its queue is full"))
			}
		}
	}
}

func (r *receiver) forward(ctx context.Context, client *http.Client, p *peer) {
	for {
		select {
		case some := <-p.posts:
			for len(some) < postSkeletons && len(p.posts) > 0 {
				some = append(some, <-p.posts...)
			}
			if err := r.post(ctx, client, p, some); err != nil && ctx.Err() == nil {
				r.lose(p, some, err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (r *receiver) post(ctx context.Context, client *http.Client, p *peer, skeletons []*skeleton) error {
	body, err := json.Marshal(skeletons)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url.String()+skeletonsPath+p.name, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// The key lets the client try again if an idle connection has just closed.
	request.Header = http.Header{"Content-Type": {jsonType}, "Authorization": {"Bearer " + r.token}, "Idempotency-Key": nil}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %s: give all connectors the same peers and token", response.Status)
	}
	return nil
}

func (r *receiver) lose(p *peer, skeletons []*skeleton, cause error) {
	r.unshared.Add(float64(len(skeletons)))
	r.warned.Do(func() {
		r.out.Log.Warn("the order of some spans did not reach a peer, so their events may be inconclusive", "peer", p.url.Host, "cause", cause)
	})
}
