package agent

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// So many questions and rolls may wait for a writer. The nodes ask again for those that are forgotten.
const maxQuestions, maxRolls = 1 << 14, 64

var errGap = errors.New("the ring has gone on without this line: open another")

// conversation is what a session keeps of the frames on its line.
type conversation struct {
	greeting *clientproto.Greeting
	claims   []string

	owed bool          // a poll has had no answer
	want uint64        // the writer waits for this to be settled, unless it is 0
	told ring.Progress // the last that it was sent

	// A question has a number of the session's on the line, since several nodes may ask at once.
	questions    map[uint64]question
	nextQuestion uint64
	asked        map[uint64]roll // rolls that went to the writer
	nextRoll     uint64
	tails        []func(uint64) // rolls that the drainer has yet to look at
}

type question struct {
	id    uint64
	reply *func([]clientproto.Reply)
}

type roll struct {
	sentAt time.Duration
	found  func(tail uint64)
}

// converse takes a writer's frames until its line fails.
func (s *session) converse(l *line, from *bufio.Reader) error {
	var buffer []byte
	for {
		kind, payload, err := clientproto.ReadLineFrame(from, buffer)
		if err != nil {
			return err
		}
		if err := s.take(l, kind, payload); err != nil {
			return fmt.Errorf("in a frame of kind %d: %w", kind, err)
		}
		if buffer = payload; cap(buffer) > progressBytes {
			buffer = nil
		}
	}
}

func (s *session) take(l *line, kind clientproto.Kind, payload []byte) error {
	r, a := codec.NewReader(payload), s.current.Load()
	switch kind {
	case clientproto.Poll:
		if now, want := r.Uint(), r.Uint(); r.Err() == nil {
			s.noteTime(l, now)
			a.takePoll(want)
		}
	case clientproto.RingBytes:
		now, at := r.Uint(), r.Uint()
		if r.Err() != nil {
			break
		}
		s.noteTime(l, now)
		gap, err := s.pumped.add(at, r.Rest())
		if a.drainer.Arm(); gap && s.file == nil {
			return errGap
		}
		return err
	case clientproto.RingTail:
		return s.takeTail(l, payload)
	case clientproto.Look:
		s.searched()
	case clientproto.Writer:
		return s.takeClaim(string(payload))
	case clientproto.Replies:
		return s.takeReplies(payload)
	}
	return r.Err()
}

func (s *session) takeTail(l *line, payload []byte) error {
	r := codec.NewReader(payload)
	number, tail := r.Uint(), r.Uint()
	s.mu.Lock()
	asked, known := s.asked[number]
	delete(s.asked, number)
	s.mu.Unlock()
	if !known {
		asked, known = s.probeRoll(number)
	}
	if !known || r.Err() != nil {
		return r.Err()
	}
	if s.clock.heard(asked.sentAt); r.Len() > 0 { // a pump of format 6 has no stamp here
		if now := r.Uint(); r.Err() == nil {
			s.noteTime(l, now)
		}
	}
	asked.found(tail)
	return r.Err()
}

func (a *attempt) takePoll(want uint64) {
	if a.file != nil && a.drainer.Well() && a.isOvertaken(a.drainer.Progress().Read) {
		a.stop()
	}
	if want > 0 {
		a.drainer.Hurry(want)
	}
	a.drainer.Arm() // in case a bell was missed
	a.mu.Lock()
	defer a.mu.Unlock()
	a.owed, a.want = true, max(a.want, want)
	a.tellProgress(new(a.progress()))
}

// tellProgress keeps silent while the node takes nothing, so that the writer looks elsewhere. The caller holds mu.
func (s *session) tellProgress(p *ring.Progress) {
	if s.adopter != nil && p.Free > s.told.Free {
		s.told = *p
		s.adopter.chat(clientproto.Progress, new(p.Encode())[:])
	}
	reached := s.want > 0 && p.Settled >= s.want
	far := p.Free-s.told.Free >= s.step() || s.pumped.presses(s.told.Room, s.agent.window())
	if !reached && (!s.owed && !far || !s.current.Load().drainer.Well()) {
		return
	}
	if s.owed, s.told = false, *p; reached {
		s.want = 0
	}
	encoded := p.Encode()
	s.line.Load().send(clientproto.Progress, encoded[:])
}

func (s *session) takeClaim(name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch err := clientproto.CheckWriter(name); {
	case err != nil, slices.Contains(s.claims, name):
		return err
	case len(s.claims) == clientproto.MaxWriters:
		return fmt.Errorf("a line may claim at most %d names of writers", clientproto.MaxWriters)
	}
	s.claims = append(slices.Clip(s.claims), name)
	s.current.Load().drainer.Claim(s.claims)
	return nil
}

// Ask implements drain.Ring.
func (s *session) Ask(questions []clientproto.Question, reply func([]clientproto.Reply)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.questions == nil {
		s.questions = map[uint64]question{}
	}
	var payload []byte
	for _, q := range questions {
		s.nextQuestion++
		delete(s.questions, s.nextQuestion-maxQuestions)
		s.questions[s.nextQuestion], q.ID = question{q.ID, &reply}, s.nextQuestion
		if payload = clientproto.AppendQuestion(payload, &q); len(payload) > chatLimit {
			break
		}
	}
	s.line.Load().chat(clientproto.Questions, payload)
}

func (s *session) takeReplies(payload []byte) error {
	replies, err := clientproto.ReadReplies(nil, payload)
	if err != nil {
		return err
	}
	byAsker := map[*func([]clientproto.Reply)][]clientproto.Reply{}
	s.mu.Lock()
	for _, r := range replies {
		if q, known := s.questions[r.ID]; known {
			delete(s.questions, r.ID)
			r.ID = q.id
			byAsker[q.reply] = append(byAsker[q.reply], r)
		}
	}
	s.mu.Unlock()
	for reply, some := range byAsker {
		(*reply)(some)
	}
	return nil
}

func (s *session) askForTail(found func(uint64)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked == nil {
		s.asked = map[uint64]roll{}
	}
	s.nextRoll++
	delete(s.asked, s.nextRoll-maxRolls)
	s.asked[s.nextRoll] = roll{ring.Now(), found}
	s.line.Load().chat(clientproto.RingRoll, codec.Uint(nil, s.nextRoll))
}

// Greeted implements drain.Ring.
func (s *session) Greeted(g *clientproto.Greeting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.greeting = g
	s.greet()
	s.tellProgress(new(s.progress()))
}

// greet says hello, with no node's id until there is one. The caller holds mu.
func (s *session) greet() {
	if s.greeting == nil {
		s.line.Load().sendFrames(unsentLimit, clientproto.AppendHello(nil, clientproto.Greeting{}))
		return
	}
	s.line.Load().sendFrames(unsentLimit, clientproto.AppendHello(clientproto.AppendFrame(nil, clientproto.Secret, []byte(s.greeting.Secret)), *s.greeting))
}

// Again implements drain.Ring.
func (s *session) Again(bodies [][]byte) {
	var frames []byte
	for _, body := range bodies {
		frames = clientproto.AppendFrame(frames, clientproto.Again, body)
	}
	s.line.Load().sendFrames(chatLimit, frames)
}

// Acked implements drain.Ring.
func (s *session) Acked(event []byte) { s.line.Load().send(clientproto.AckedEvent, event) }

// Report implements drain.Ring.
func (s *session) Report(err error) {
	code, l := clientproto.ProblemConnection, s.line.Load()
	if errors.Is(err, drain.ErrDropped) {
		code = clientproto.ProblemDropped
	} else if errors.Is(err, drain.ErrRefused) {
		code = clientproto.ProblemRefused
	}
	if l == nil && code != clientproto.ProblemConnection {
		s.report(err)
	}
	l.chat(clientproto.Problem, append([]byte{code}, err.Error()...))
}
