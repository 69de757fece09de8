package clients_test

import (
	"encoding/base64"
	"encoding/hex"
	"hash/crc32"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

func tokensWithReferences() []causal.Token {
	unread, read := id("?pay.AAAAAAAA?7", event.Unread), id("?pay.AAAAAAAA?7", event.Counted(3000))
	ticket, paid := id("?db/4?90001", 1<<52), id("pay.AAAAAAAA#0", 1)
	return []causal.Token{
		tokens[1],
		tokens[2],
		causal.Refer(unread),
		causal.Refer(read, ticket),
		causal.Join(tokens[2], causal.Refer(unread)),
		causal.Join(tokens[3], causal.Refer(ticket)),
		{Refs: []event.ID{read}, Clocks: []causal.Clock{clock("parcel", "P1", 2, id("depot.BBBBBBBB#7", 1)), clock("parcel", "P2", 0, read, paid)}},
	}
}

func referenceVectors(t *testing.T) object {
	var plain, joins, since []object
	for _, token := range tokensWithReferences() {
		clocks := []object{}
		for _, c := range token.Clocks {
			clocks = append(clocks, object{"entity": c.Entity, "key": c.Key, "latest": c.Latest, "hint": c.Hint})
		}
		plain = append(plain, object{
			"clocks": clocks, "refs": append([]event.ID{}, token.Refs...), "lossy": token.Lossy, "text": token.String(),
			"unlisted": append([]event.ID{}, token.Clock("parcel", "P9").Latest...),
		})
		for _, other := range tokensWithReferences() {
			joined := causal.Join(token, other)
			for _, budget := range []int{30, 128, 7000} {
				output, _ := joined.Fit(budget)
				joins = append(joins, object{"input": token.String() + "," + other.String(), "budget": budget, "output": output})
			}
			since = append(since, object{"token": joined.String(), "earlier": token.String(), "output": joined.Since(token).String()})
		}
	}
	damaged := []string{"r1." + causal.Refer(id("?w?1", 1)).String()[3:]}
	for _, body := range []string{"\x02\x00", "\x02\x01\x02a\x01", "\x02\x01\x0a?w?01\x01", "\x06\x01\x08?w?1\x01"} {
		damaged = append(damaged, "r2."+base64.RawURLEncoding.EncodeToString(codec.Fixed32([]byte(body), crc32.ChecksumIEEE([]byte(body)))))
	}
	for _, text := range damaged {
		if _, err := causal.Parse(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
	return object{"tokens": plain, "joins": joins, "since": since, "damaged": damaged, "frames": noteFrameVectors()}
}

func noteFrameVectors() object {
	parts := []clientproto.Part{{Mark: event.Counted(3000), Token: tokens[2].String()}, {Token: tokens[1].String()}}
	partList := []object{{"mark": parts[0].Mark, "token": parts[0].Token}, {"mark": 0, "token": parts[1].Token}}
	q := clientproto.Question{ID: 300, Reference: event.Reference{Writer: "db/4", Call: 90001, Mark: 1 << 52}, Entity: "parcel", Key: "📦"}
	replies := clientproto.AppendReply(nil, &clientproto.Reply{ID: 300, State: clientproto.SoFar, Parts: parts})
	replies = clientproto.AppendReply(replies, &clientproto.Reply{ID: 2, State: clientproto.Final})
	frame := func(kind clientproto.Kind, payload []byte) string {
		return hex.EncodeToString(clientproto.AppendFrame(nil, kind, payload))
	}
	return object{
		"writer": object{"name": "db", "hex": frame(clientproto.Writer, []byte("db"))},
		"questions": object{
			"list": []object{{"id": q.ID, "writer": q.Writer, "call": q.Call, "mark": q.Mark, "entity": q.Entity, "key": q.Key}},
			"hex":  frame(clientproto.Questions, clientproto.AppendQuestion(nil, &q)),
		},
		"replies": object{
			"list": []object{{"id": 300, "state": 1, "parts": partList}, {"id": 2, "state": 2, "parts": []object{}}},
			"hex":  frame(clientproto.Replies, replies),
		},
		"notes": object{
			"writer": "db/4",
			"list":   []object{{"first": 0, "count": 200, "parts": []object{}}, {"first": 200, "count": 1, "parts": partList}},
			"hex":    hex.EncodeToString(clientproto.AppendNotes(nil, "db/4", []clientproto.Note{{Count: 200}, {First: 200, Count: 1, Parts: parts}})),
		},
		"farewell": object{"hex": frame(clientproto.Farewell, nil)},
	}
}
