package nodestream

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
)

// patientItems may be unanswered while a sender still waits for the beat. More are a backlog.
const patientItems = 1024

// BeginEvents begins an Events frame, and returns where it starts. The node may hold its events for the beat unless
// others wait for their answers, and answers them at once either way. It holds none that is older than a beat.
func (s *Stream[T]) BeginEvents(frames []byte, othersWait bool) (_ []byte, start int) {
	if patient := !othersWait && len(s.open) < patientItems; patient != s.patient {
		s.patient = patient
		frames = clientproto.AppendFrame(frames, clientproto.Deferral, codec.Bool(nil, patient))
	}
	if s.patient {
		frames = clientproto.AppendFrame(frames, clientproto.Awaited, nil)
	}
	return clientproto.Begin(frames, clientproto.Events), len(frames)
}
