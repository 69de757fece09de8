package client

import (
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
)

// call is the writer's side of a header that leaves before its flow is done. The header has a reference to the call,
// and the call keeps a note of what the flow gains afterwards. The nodes ask for that note when an event has the reference.
// A nil call, which a nil client makes, does nothing.
type call struct {
	client *Client
	number uint64

	written flow                              // what was gained before the last write, which a reader of the whole body follows
	later   flow                              // what has been gained since
	excess  atomic.Pointer[dropfilter.Shared] // keys that later has no room for, or nil

	mu      sync.Mutex
	flows   []*flow // which later follows
	from    *origin // of the strays since the last write, unless the call is for no work
	count   uint64  // the bytes or messages written
	relayed []relayed
	ended   bool
	// omit, if set, picks references that the note leaves out.
	omit func(ID) bool
}

// relayed is a body of which the flow had read so many bytes by the last write.
type relayed struct {
	*reading
	bytes uint64
}

// newCall returns a call that follows nothing yet.
func (c *Client) newCall() *call {
	k := &call{client: c}
	c.notes.open(k)
	return k
}

// openCall begins a note of what a flow, or else the work with no flow, gains from now on. Take the header's token afterwards.
func (c *Client) openCall(f *flow) *call {
	if c == nil {
		return nil
	}
	k := c.newCall()
	k.mu.Lock()
	k.from = &origin{started: originOf(f).started, since: strayCount.Load()}
	k.mu.Unlock()
	k.follow(f)
	return k
}

// follow adds a flow's gains to the note, and all that the flow may yet read.
func (k *call) follow(f *flow) {
	if k == nil || f == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.ended {
		k.flows = append(k.flows, f)
		f.setFollower(&k.later, true)
		_, readings := f.known(unchanged)
		k.later.hold(readings...)
	}
}

// leaveOut picks the references that the note lacks.
func (k *call) leaveOut(omit func(ID) bool) {
	if k != nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.omit = omit
	}
}

// reference returns the entry for a reader who has seen nothing of the body.
func (k *call) reference() ID { return k.client.reference(k.number, event.Unread) }

// token has only the reference. Nobody answers for a nil call, so its reader is unsure.
func (k *call) token() Token {
	if k == nil {
		return lostToken
	}
	return refer(k.reference())
}

// wrote precedes a write of so many bytes or messages. It returns what the flow has gained since the last.
func (k *call) wrote(n int) (news Token) {
	if k == nil {
		return Token{}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.count, k.relayed = k.count+uint64(n), k.relayed[:0]
	for _, h := range k.later.settle() {
		if h.sure {
			k.relayed = append(k.relayed, relayed{h.reading, h.count.Load()})
		}
	}
	strays := strayCount.Load()
	news = k.withStrays(k.later.drain())
	if k.from != nil {
		k.from.since = strays
	}
	if k.written.gather(news); len(news.references()) > 0 {
		k.client.thin(&k.written)
	}
	return news
}

// passed counts bytes whose time of leaving is unknown, so nothing that was gained meanwhile precedes them.
func (k *call) passed(n int64) {
	if k != nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.count += uint64(n)
	}
}

// hasNews reports whether the flow has gained anything since the last write.
func (k *call) hasNews() bool {
	if k == nil {
		return false
	}
	news := k.later.past(unchanged)
	return !news.empty()
}

func (k *call) withStrays(t Token) Token {
	if k.from == nil {
		return t
	}
	return k.client.strays.addToToken(t, *k.from)
}

// parts returns the note, by the given view of a follower. The caller holds mu.
func (k *call) parts(view func(*flow) Token) (parts []clientproto.Part) {
	written, later := withoutReferences(view(&k.written), k.omit), withoutReferences(view(&k.later), k.omit)
	for _, r := range k.relayed { // a gateway sees its origin's end only after its own last write
		if r.whole.Load() && r.count.Load() == r.bytes {
			written = written.Join(refer(r.counted(r.bytes)...))
		}
	}
	parts = k.client.appendPart(parts, event.Counted(k.count), written, clientproto.MaxNoteBytes/2)
	return k.client.appendPart(parts, 0, k.withStrays(later), clientproto.MaxNoteBytes/2)
}

// answer replies to a question while the call is open.
func (k *call) answer(q *clientproto.Question) clientproto.Reply {
	return clientproto.Reply{ID: q.ID, State: clientproto.SoFar, Parts: k.soFar(q.Entity, q.Key)}
}

// soFar returns what the note says of a key now.
func (k *call) soFar(entity, key string) []clientproto.Part {
	k.mu.Lock()
	defer k.mu.Unlock()
	if excess := k.excess.Load(); excess != nil && excess.Has(dropfilter.MarkOf(entity, key)) {
		return k.client.appendPart(nil, 0, lostToken, clientproto.MaxNoteBytes)
	}
	return k.parts(func(f *flow) Token { return f.pastOf(entity, key) })
}

// end makes the note final. It does nothing the second time.
func (k *call) end() {
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ended {
		return
	}
	k.ended = true
	for _, f := range k.flows {
		f.setFollower(&k.later, false)
	}
	k.client.notes.end(k.number, k.parts(func(f *flow) Token { return f.past(unchanged) }))
}

// appendPart leaves out an empty token.
func (c *Client) appendPart(parts []clientproto.Part, mark uint64, t Token, budget int) []clientproto.Part {
	if t.empty() {
		return parts
	}
	text, omitted := t.expand().Fit(budget)
	if omitted > 0 {
		c.noteLoss(noteTooLarge)
	}
	return append(parts, clientproto.Part{Mark: mark, Token: text})
}

func (c *Client) reference(call, mark uint64) ID {
	return event.Reference{Writer: c.process, Call: call, Mark: mark}.ID()
}

// refer returns the token that adds references to every key.
func refer(references ...ID) Token { return tokenOf(causal.Refer(references...)) }
