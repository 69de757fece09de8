package drain

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/model/clientproto"
)

// Pipe is a connection to a node in the same process, which no call but AwaitRoom waits for.
type Pipe interface {
	// Notify has f called with each of the node's writes, and with nil at the start and the end.
	Notify(f func(written []byte))
	// Take returns whole frames, in exchange for a spare buffer.
	Take(spare []byte) ([]byte, error)
	Put(frames []byte) error
	AwaitRoom(context.Context)
}

// Rounds is shared by the drainers of one process, which all keep one beat. Those on a Pipe don't wake while they are calm: one
// goroutine visits them all just before the beat, and again after its wave if some answers are awaited. See journal/lending-a-ring.md.
//
// A ring that blocks that goroutine holds the others up for one beat, since each round starts another.
type Rounds struct {
	beat    clientproto.Metronome
	awaited atomic.Bool // some answers to the present round are

	mu             sync.Mutex
	timer          *time.Timer
	timed, halfway bool
	beganAt        time.Duration // the last round before a beat
	listed, due    []*link
	done           int // of due
}

// SetBeat takes the period of the node in this process, or 0, and the time of one beat. Its Pipes must not tell theirs, since they are read late.
func (r *Rounds) SetBeat(period time.Duration, at time.Time) { r.beat.Set(period, at.Sub(alarm.Epoch)) }

// list has a link visited before the next beat.
func (r *Rounds) list(l *link) {
	if l.listed.Swap(true) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.listed = append(r.listed, l); !r.timed {
		r.time(false)
	}
}

// time sets the timer for the next beat, or for halfway there. The caller holds mu.
func (r *Rounds) time(halfway bool) {
	if r.timer == nil {
		r.timer = stoppedTimer(r.visit)
	}
	now := time.Since(alarm.Epoch)
	soonest := max(r.beganAt+r.beat.Period()/2-now, 0) // the beat may have moved a little since its round
	wait, _ := r.beat.Wait(now + soonest)
	wait += soonest
	if r.timed, r.halfway = true, halfway && wait > r.beat.Period()/2; r.halfway {
		wait -= r.beat.Period() / 2
	}
	r.timer.Reset(max(wait, minGap))
}

func (r *Rounds) visit() {
	r.mu.Lock()
	defer r.mu.Unlock()
	halfway := r.halfway
	if r.due, r.timed = append(r.due, r.listed...), false; !halfway {
		clear(r.listed)
		r.listed, r.beganAt = r.listed[:0], time.Since(alarm.Epoch)
	}
	if r.done < len(r.due) {
		r.time(r.awaited.Swap(false) && !halfway)
	}
	for r.done < len(r.due) {
		l := r.due[r.done]
		r.due[r.done], r.done = nil, r.done+1
		r.mu.Unlock()
		l.visit(halfway)
		r.mu.Lock()
	}
	if r.due, r.done = r.due[:0], 0; r.awaited.Load() && !halfway && !r.halfway {
		r.time(true)
	}
}

// piped is what a link on a Pipe has. Its looks and its answers are each taken by one goroutine at a time, which may be that of the Rounds.
type piped struct {
	pipe             Pipe
	looking, reading sync.Mutex
	come             chan struct{} // has its own goroutine take the answers
	spare            []byte
	frames           bytes.Reader
	listed, wanted   atomic.Bool // for the next round, and for a look at the ring in it
}

// look is write for whoever holds looking. It does nothing once the link has ended.
func (l *link) look(to *link) {
	if l.ctx.Err() != nil {
		return
	}
	if err := to.write(); err != nil {
		to.end(err)
		l.drainer.Wake()
	}
}

// visit takes the link's answers, and its ring's events unless the round is halfway.
func (l *link) visit(halfway bool) {
	if !halfway {
		l.listed.Store(false)
	}
	if l.tryAnswers(); halfway || !l.wanted.Swap(false) {
		return
	}
	if !l.drainer.pace.onBeat.Load() || !l.looking.TryLock() {
		l.drainer.Wake()
		return
	}
	defer l.looking.Unlock()
	l.look(l)
}

// awaitAnswers is readAnswers on a Pipe.
func (l *link) awaitAnswers() {
	s := l.drainer
	l.pipe.Notify(func(written []byte) {
		if len(written) >= clientproto.HeaderBytes && clientproto.Kind(written[clientproto.HeaderBytes-1]) == clientproto.Answers && s.inRounds() != nil {
			s.config.Rounds.list(l)
		} else {
			nudge(l.come)
		}
	})
	for ended := false; !ended; {
		select {
		case <-l.come:
		case <-l.ctx.Done():
			ended = true
		}
		l.reading.Lock()
		l.takeAnswers()
		l.reading.Unlock()
	}
}

// inRounds returns the drainer's link if the Rounds serve that now.
func (s *Drainer) inRounds() *link {
	if !s.pace.onBeat.Load() || s.beat.Period() == 0 {
		return nil
	}
	return s.pace.piped.Load()
}

func (l *link) tryAnswers() {
	if !l.reading.TryLock() {
		nudge(l.come)
		return
	}
	defer l.reading.Unlock()
	l.takeAnswers()
}

// takeAnswers needs reading. It does nothing once the link has ended.
func (l *link) takeAnswers() {
	if l.ctx.Err() != nil {
		return
	}
	frames, ended := l.pipe.Take(l.spare)
	l.frames.Reset(frames)
	var err error
	for l.frames.Len() > 0 && err == nil {
		err = l.readFrame(&l.frames)
	}
	if l.spare = frames; err == nil && ended != nil {
		err = fmt.Errorf("read answers: %w", ended)
	}
	if err != nil {
		l.end(err)
	}
}
