package client

import (
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// Each request names a note. The callee stores what its handler gained there, and a caller
// whose answer had no stamp stores an empty one after claimWait. The first that is stored stands.
const claimWait = time.Second

var requestCount atomic.Uint64

func (c *Client) nameRequest() ID {
	return event.Reference{Writer: c.process + "/asked", Call: requestCount.Add(1), Mark: event.Unread}.ID()
}

func nameIn(library string) ID {
	return ID{Source: strings.TrimPrefix(library, "keeps "), Seq: event.Unread}
}

func (c *Client) claim(name ID, gained Token) {
	if ref, ok := event.ReferenceOf(name); ok && c != nil {
		note := clientproto.Note{First: ref.Call, Count: 1, Parts: c.appendPart(nil, 0, gained, clientproto.MaxNoteBytes)}
		c.intake.push(&item{kind: itemClaim, data: clientproto.AppendNotes(nil, ref.Writer, []clientproto.Note{note})})
		c.wake()
	}
}
