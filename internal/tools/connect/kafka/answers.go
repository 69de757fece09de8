package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	// maxWanted bounds the records of one partition that wait to be fetched, and maxFetching the partitions. The nodes ask again for others.
	maxWanted, maxFetching = 1 << 14, 64
	// shelfBytes bounds each half of the records that were fetched.
	shelfBytes, recordOverhead = 16 << 20, 300
)

// answerer tells the nodes which events a record gives, for the programs that follow it.
// Those depend on the record and its reader's mapping, so it asks the brokers, and answers for any reader with its own mapping.
type answerer struct {
	learned chan struct{}

	mu         sync.Mutex
	translator translator
	log        string
	// start has fetchAll run for a partition. It is nil until the source runs.
	start func(partition int32)
	// wanted has an entry for each partition that is being fetched.
	wanted map[int32]map[causal.Record]bool
	// These are the two halves of the shelf.
	newer, older map[causal.Record]shelved
	bytes        int
}

type shelved struct {
	*kgo.Record // nil if the brokers lack it, or its mapping is in doubt
	aborted     bool
}

// Names implements delivery.Writer.
func (s *Source) Names() []string {
	if name := causal.RecordWriter(s.topic); event.ValidWriter(name) {
		return []string{name}
	}
	return nil
}

// Learned implements delivery.Writer.
func (a *answerer) Learned() <-chan struct{} { return a.learned }

// Reply implements delivery.Writer.
func (a *answerer) Reply(q *clientproto.Question) (clientproto.Reply, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	name, valid := causal.RecordOf(q.Reference, a.translator.topic)
	record, known := a.newer[name]
	if !known {
		record, known = a.older[name]
	}
	if valid && !known {
		a.want(name)
		return clientproto.Reply{}, false
	}
	reply := clientproto.Reply{ID: q.ID, State: clientproto.Final}
	if token := a.tokenOf(record); !token.Empty() {
		text, _ := token.Fit(clientproto.MaxNoteBytes)
		reply.Parts = []clientproto.Part{{Mark: causal.RecordMark, Token: text}}
	}
	return reply, true
}

func (a *answerer) tokenOf(r shelved) (token causal.Token) {
	if r.Record == nil {
		return causal.Token{Lossy: true}
	} else if r.aborted && !a.translator.mapping.ByLog {
		return causal.Token{}
	}
	unbroken := &partition{now: time.Now, process: processOf(a.log, r.Partition)}
	token.Lossy, _ = a.translator.translate(r.Record, unbroken, a.translator.mapping.Entities(), func(e *event.Event, _ time.Time) {
		if !r.aborted {
			token.Set(causal.Clock{Entity: e.Entity, Key: strings.Clone(e.Key), Latest: []event.ID{{Source: strings.Clone(e.Source), Seq: e.Seq}}})
		}
	})
	if a.translator.mapping.ByLog {
		a.forgetUnmapped(&token)
	}
	return token
}

// forgetUnmapped doubts the keys that the record in hand is about, but gives no event. It follows their earlier records, which only an event could name.
func (a *answerer) forgetUnmapped(token *causal.Token) {
	token.Lossy = token.Lossy || len(token.Clocks) == 0
	for _, entry := range a.translator.mapping.Entries {
		if key, err := a.translator.mapper.Key(entry, a.translator.inputs.get); err == nil && !token.Has(entry.Entity, key) {
			token.Set(causal.Clock{Entity: entry.Entity, Key: strings.Clone(key)}.Forget())
		}
	}
}

func (a *answerer) want(name causal.Record) {
	if a.wanted[name.Partition] == nil && a.start != nil && len(a.wanted) < maxFetching {
		a.wanted[name.Partition] = map[causal.Record]bool{}
		a.start(name.Partition)
	}
	if wanted := a.wanted[name.Partition]; wanted != nil && len(wanted) < maxWanted {
		wanted[name] = true
	}
}

// serve has records fetched until ctx ends.
func (a *answerer) serve(ctx context.Context, client *kgo.Client, known *delivery.Promiser, failed func(error)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.newer, a.older = nil, nil // which may be of a topic that is gone
	a.log, a.start = known.Log, func(partition int32) { go a.fetchAll(ctx, client, known, partition, failed) }
}

// fetchAll goes up through a partition's wanted records, so that one fetch serves many.
func (a *answerer) fetchAll(ctx context.Context, client *kgo.Client, known *delivery.Promiser, partition int32, failed func(error)) {
	var ends markers
	for name, more := a.next(partition, 0, false); more; {
		log := brokerLog{client, name.Topic, partition}
		records, err := log.from(ctx, name.Offset)
		var deciding []*kgo.Record
		if err == nil {
			deciding, err = ends.deciding(ctx, log, records)
		}
		var bound []bool
		if err == nil {
			bound, err = known.Bind(ctx, partition, offsetsOf(records))
		}
		if err == nil {
			a.shelve(name, records, deciding, bound)
		} else if ctx.Err() == nil {
			failed(err)
		}
		if len(deciding) > 0 && deciding[0] == nil { // it is wanted again at once
			delivery.Rest(ctx, checkInterval)
		}
		name, more = a.next(partition, name.Offset+int64(len(records)), err != nil)
	}
}

func offsetsOf(records []*kgo.Record) (offsets []int64) {
	for _, r := range records {
		offsets = append(offsets, r.Offset)
	}
	return offsets
}

// next returns the first wanted record from an offset on, or else the first of all.
func (a *answerer) next(partition int32, from int64, giveUp bool) (causal.Record, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if giveUp || len(a.wanted[partition]) == 0 {
		delete(a.wanted, partition)
		return causal.Record{}, false
	}
	return slices.MinFunc(slices.Collect(maps.Keys(a.wanted[partition])), func(x, y causal.Record) int {
		return cmp.Compare(uint64(x.Offset-from), uint64(y.Offset-from))
	}), true
}

// shelve leaves out the records of open transactions, so that their questions wait.
func (a *answerer) shelve(sought causal.Record, records, deciding []*kgo.Record, bound []bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.newer == nil || a.bytes > shelfBytes {
		a.newer, a.older, a.bytes = map[causal.Record]shelved{}, a.newer, 0
	}
	put := func(name causal.Record, r shelved) {
		a.newer[name], a.bytes = r, a.bytes+recordOverhead
		delete(a.wanted[name.Partition], name)
	}
	put(sought, shelved{})
	for i, r := range records {
		name := causal.Record{Topic: sought.Topic, Partition: sought.Partition, Offset: r.Offset, Time: r.Timestamp.UnixMilli()}
		if put(name, shelved{r, deciding[i] != nil && aborts(deciding[i])}); deciding[i] == nil {
			delete(a.newer, name)
		} else if !bound[i] {
			a.newer[name] = shelved{}
		}
		a.bytes += len(r.Key) + len(r.Value)
		for _, h := range r.Headers {
			a.bytes += len(h.Key) + len(h.Value)
		}
	}
	select {
	case a.learned <- struct{}{}:
	default:
	}
}
