package roveotel

import (
	"hash/maphash"
	"maps"
	"reflect"
	"sync"
	"weak"

	"go.opentelemetry.io/otel/propagation"
)

const (
	// maxWrittenBytes bounds each half of the table. A text that has left it counts as another process's, except in its own carrier.
	maxWrittenBytes = 1 << 20
	// writingBytes is about what an entry takes beside its strings.
	writingBytes = 64
)

// written has the texts that Inject wrote in this process, whichever propagator it was.
var written = writtenTexts{seed: maphash.MakeSeed(), held: map[weak.Pointer[byte]]heldText{}}

type writtenTexts struct {
	seed          maphash.Seed
	mu            sync.Mutex
	latest, older map[uint64]writing
	latestBytes   int
	// held has each carrier's last text, for as long as that carrier lives.
	held map[weak.Pointer[byte]]heldText
}

type heldText struct {
	hash uint64
	writing
}

type writing struct {
	carrier weak.Pointer[byte] // the last one that got the text
	marks   string             // for the keys of this process's text, which that carrier held
	foreign string             // another process's text, which that carrier held and the text includes
}

// identityOf returns the zero pointer for a carrier that has no identity.
func identityOf(carrier propagation.TextMapCarrier) weak.Pointer[byte] {
	if value := reflect.ValueOf(carrier); value.Kind() == reflect.Map || value.Kind() == reflect.Pointer {
		return weak.Make((*byte)(value.UnsafePointer()))
	}
	return weak.Pointer[byte]{}
}

func (w *writtenTexts) add(text string, what writing) {
	hash := maphash.String(w.seed, text)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest == nil || w.latestBytes > maxWrittenBytes {
		w.older, w.latest, w.latestBytes = w.latest, map[uint64]writing{}, 0
		maps.DeleteFunc(w.held, func(carrier weak.Pointer[byte], _ heldText) bool { return carrier.Value() == nil })
	}
	if what.carrier != (weak.Pointer[byte]{}) {
		w.held[what.carrier] = heldText{hash, what}
	}
	w.latest[hash] = what
	w.latestBytes += writingBytes + len(what.foreign) + len(what.marks)
}

func (w *writtenTexts) find(text string, carrier weak.Pointer[byte]) (what writing, found bool) {
	hash := maphash.String(w.seed, text)
	w.mu.Lock()
	defer w.mu.Unlock()
	if what, found = w.latest[hash]; !found {
		what, found = w.older[hash]
	}
	if last, known := w.held[carrier]; !found && known && last.hash == hash {
		return last.writing, true
	}
	return what, found
}
