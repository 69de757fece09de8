package replication

import (
	"bytes"
	"fmt"
	"strings"

	"rove.example/rove/internal/base/codec"
)

// Describe puts a message into words. An entry is its index, its ballot and its name, as in 3@1.2b:w2.
// The name of one that has a whole state begins with a plus sign.
func Describe(message []byte) string {
	var parts []string
	for s := Split(message); s.Next(); {
		text := describePart(s.Head, codec.NewReader(s.Fields))
		if s.Shard > 0 {
			text += fmt.Sprint(" in shard ", s.Shard)
		}
		parts = append(parts, text)
	}
	return strings.Join(parts, "; ")
}

func describePart(h Head, r codec.Reader) string {
	switch h.Kind {
	case KindAppend, KindJoin:
		var m appendMessage
		m.read(&r, h)
		text := fmt.Sprintf("%v %s, commit %d, trim %d", h.Ballot, describeBatch(&m.batch), m.commit, m.trimTo)
		if h.Kind == KindAppend {
			return "append " + text
		}
		if m.atBase {
			text += ", at base"
		}
		return "join " + text + describeWatermark(m.watermark)
	case KindAck:
		var m ackMessage
		m.read(&r)
		return fmt.Sprintf("ack %v through %d", h.Ballot, m.index)
	case KindInquire:
		return fmt.Sprintf("inquire %v", h.Ballot)
	case KindReject:
		var m rejectMessage
		m.read(&r)
		return fmt.Sprintf("reject, promised %v, log to %d@%v", h.Ballot, m.End, m.Last)
	case KindPrepare:
		var m prepareMessage
		m.read(&r)
		if m.fetch {
			return fmt.Sprintf("fetch %v after %d", h.Ballot, m.matched)
		}
		return fmt.Sprintf("prepare %v, log to %d@%v", h.Ballot, m.End, m.Last)
	case KindPromise:
		var m promiseMessage
		m.read(&r)
		text := fmt.Sprintf("promise %v, log to %d@%v", h.Ballot, m.End, m.Last)
		if len(m.entries) > 0 {
			text += ", " + describeBatch(&m.batch)
		}
		return text + describeWatermark(m.watermark)
	case KindHandOver:
		return fmt.Sprintf("hand over %v", h.Ballot)
	case KindPing:
		return "ping"
	case KindPong:
		return "pong"
	default:
		return fmt.Sprint("kind ", h.Kind)
	}
}

func describeBatch(b *batch) string {
	var entries []string
	for r := b.reader(); r.next(); {
		entries = append(entries, fmt.Sprintf("%d@%v:%s", r.index, r.ballot, bytes.TrimRight(r.entry, ".")))
	}
	return fmt.Sprintf("after %d %v", b.prev, entries)
}

func describeWatermark(watermark uint64) string {
	if watermark == 0 {
		return ""
	}
	return fmt.Sprint(", watermark ", watermark)
}
