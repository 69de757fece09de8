package clientproto

import "rove.example/rove/internal/base/codec"

// Result is how an item ended.
type Result byte

// The results. The first three have the values of request.Result.
const (
	Acked    Result = iota // its effect is on the disks of two machines
	Conflict               // its identity was used with other content
	Retry                  // not known to be stored: send it again, to any node
	Refused                // bad for good, for the cause given
)

// Answer gives one result for Count items, numbered from First.
type Answer struct {
	First, Count uint64
	Result       Result
	Cause        string // only with Refused
}

// maxCause bounds a cause's text, which may quote the sender's input.
const maxCause = 512

// AnswerWriter gathers answers into frames, and merges runs of neighbours. The zero value is ready.
type AnswerWriter struct {
	frames []byte
	open   int // where the last frame starts
	run    Answer
}

// Add records the result of one item. The cause counts only with Refused.
func (w *AnswerWriter) Add(item uint64, result Result, cause string) {
	if run := &w.run; run.Count > 0 && item == run.First+run.Count && result == run.Result && result != Refused {
		run.Count++
		return
	}
	w.endRun()
	w.run.First, w.run.Count, w.run.Result, w.run.Cause = item, 1, result, cause[:min(len(cause), maxCause)]
}

// Empty reports whether there is nothing to take.
func (w *AnswerWriter) Empty() bool { return w.run.Count == 0 }

// Take returns the frames for all that was added since the last call. The
// writer goes on in spare, which may be nil or the last result once it is written.
func (w *AnswerWriter) Take(spare []byte) []byte {
	w.endRun()
	frames := w.frames
	*w = AnswerWriter{frames: spare[:0]}
	return frames
}

func (w *AnswerWriter) endRun() {
	if w.run.Count == 0 {
		return
	}
	if len(w.frames) == 0 || len(w.frames)-w.open > MaxPayload/2 {
		w.open = len(w.frames)
		w.frames = Begin(w.frames, Answers)
	}
	w.frames = append(codec.Uint(codec.Uint(w.frames, w.run.First), w.run.Count), byte(w.run.Result))
	if w.run.Result == Refused {
		w.frames = codec.Bytes(w.frames, w.run.Cause)
	}
	End(w.frames[w.open:])
}

// ReadAnswers decodes the payload of an Answers frame, and appends to answers.
func ReadAnswers(answers []Answer, payload []byte) ([]Answer, error) {
	r := codec.NewReader(payload)
	for r.Len() > 0 {
		a := Answer{First: r.Uint(), Count: r.Uint(), Result: Result(r.Byte())}
		if a.Result > Refused || a.First+a.Count <= a.First {
			r.Fail()
		}
		if a.Result == Refused {
			a.Cause = r.Text()
		}
		answers = append(answers, a)
	}
	return answers, r.Err()
}
