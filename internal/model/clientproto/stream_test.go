package clientproto

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

var samples = []event.Event{
	{Entity: "parcel", Key: "P1", Type: "paid", ID: event.ID{Source: "pay#2", Seq: 1}, Resumes: true, Hint: 300,
		After: []event.ID{{Source: "a", Seq: 1}, {Source: "b", Seq: 1 << 40}}, Attrs: []byte(`{"n":1}`), Time: []byte(`"noon"`)},
	{Entity: "parcel", Key: "P2", ID: event.ID{Source: "pay#2", Seq: 7}, Dropped: true},
}

func encode(events []event.Event) (payload []byte) {
	for i := range events {
		payload = AppendEvent(payload, &events[i])
	}
	return payload
}

func TestEventsRoundTrip(t *testing.T) {
	kind, payload, err := ReadFrame(bytes.NewReader(AppendFrame(nil, Events, encode(samples))), nil)
	var batch Batch
	if err = errors.Join(err, batch.Decode(payload)); err != nil || kind != Events || !reflect.DeepEqual(batch.Events, samples) {
		t.Fatalf("got kind %d, %+v, %v", kind, batch.Events, err)
	}
}

func TestBadFrames(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		want  error
	}{
		"nothing":      {nil, io.EOF},
		"half header":  {[]byte{1, 0}, io.ErrUnexpectedEOF},
		"no payload":   {[]byte{1, 0, 0, 0, 2}, io.ErrUnexpectedEOF},
		"unknown kind": {[]byte{0, 0, 0, 0, 99}, codec.ErrMalformed},
		"too large":    {[]byte{0, 0, 0, 1, 2}, codec.ErrMalformed},
	} {
		if _, _, err := ReadFrame(bytes.NewReader(c.input), nil); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAnswersMergeRuns(t *testing.T) {
	var w AnswerWriter
	for _, item := range []uint64{4, 5, 6, 1} {
		w.Add(item, Acked, "")
	}
	w.Add(2, Refused, "one")
	w.Add(3, Refused, "two")
	_, payload, err := ReadFrame(bytes.NewReader(w.Take(nil)), nil)
	got, err2 := ReadAnswers(nil, payload)
	want := []Answer{{4, 3, Acked, ""}, {1, 1, Acked, ""}, {2, 1, Refused, "one"}, {3, 1, Refused, "two"}}
	if err != nil || err2 != nil || !reflect.DeepEqual(got, want) || !w.Empty() {
		t.Fatalf("got %v, %v, %v", got, err, err2)
	}
}

func TestManyAnswersSpanFrames(t *testing.T) {
	const count = 20_000
	var w AnswerWriter
	for item, cause := uint64(0), string(make([]byte, 1000)); item < count; item++ {
		w.Add(item, Refused, cause)
	}
	var answers []Answer
	for r := bytes.NewReader(w.Take(nil)); r.Len() > 0; {
		_, payload, err := ReadFrame(r, nil)
		if err != nil {
			t.Fatal(err)
		}
		if answers, err = ReadAnswers(answers, payload); err != nil {
			t.Fatal(err)
		}
	}
	if len(answers) != count {
		t.Fatalf("got %d answers", len(answers))
	}
}

func FuzzFrames(f *testing.F) {
	var w AnswerWriter
	w.Add(3, Refused, "why")
	f.Add(w.Take(nil))
	f.Add(AppendFrame(nil, Events, encode(samples)))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, payload, err := ReadFrame(bytes.NewReader(input), nil)
		if err != nil {
			payload = input
		}
		answers, err := ReadAnswers(nil, payload)
		for _, a := range answers {
			if err == nil && (a.Count == 0 || a.Result > Refused) {
				t.Fatalf("took the answer %+v", a)
			}
		}
		var first, second Batch
		if first.Decode(payload) != nil {
			return
		}
		once := encode(first.Events)
		if err := second.Decode(once); err != nil || !bytes.Equal(once, encode(second.Events)) {
			t.Fatalf("%+v came back as %+v, %v", first.Events, second.Events, err)
		}
	})
}
