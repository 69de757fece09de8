package ring

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/spin"
	"rove.example/rove/internal/model/clientproto"
)

// NoLimit lets a record go in however full the ring is.
const NoLimit = math.MaxInt64

// Writer appends to a ring that has a drainer in the same process. It is safe for concurrent use.
type Writer struct {
	salt       uint32
	tail, free atomic.Uint64
	growing    spin.Mutex // guards the size of files and fresh, and comes after mu
	fresh      []byte     // a new slot of the file, which Prepare has made
	hasFresh   atomic.Bool
	preparing  atomic.Bool
	prepare    *time.Timer // runs Prepare on a goroutine of its own
	lent       atomic.Bool

	mending     sync.RWMutex // keeps the files and the place of each block. It comes before mu, and no append takes it.
	home        home
	progress    Progress // the last, for a new file
	hasProgress bool

	mu         spin.Mutex
	files      *files // nil if the ring is all in memory
	blocks     []block
	first      uint64   // the number of blocks[0]
	spare      [][]byte // slots of the file that hold no block, the oldest first
	unused     []byte   // the same for memory
	inMemory   int      // of the blocks
	apart      apart
	unreported []byte // as in the header
	closed     bool
}

type block struct {
	slot     []byte
	inMemory bool
}

// NewWriter makes a ring at a stem. If that is empty, or there is an error, the ring is in memory and works all the same.
// The files grow to about size bytes at most.
func NewWriter(id Identity, stem string, size int) (*Writer, error) {
	return NewLender(id, func() (string, error) { return stem, nil }, size, func(*net.UnixConn) {})
}

// NewLender is NewWriter for a stem that may change. It has each connection to the socket of a ring with an address served on a goroutine of its own.
func NewLender(id Identity, stem func() (string, error), size int, serve func(*net.UnixConn)) (*Writer, error) {
	w := &Writer{salt: id.Salt, blocks: make([]block, 0, 16), home: home{id: id, stem: stem, slots: size/blockBytes + 2, lineTo: serve}}
	if id.OwnDrainer && id.Address == "" {
		w.home.offered = make(chan net.Conn)
	}
	err := w.makeFiles()
	w.prepare = time.AfterFunc(math.MaxInt64, w.Prepare)
	w.Prepare()
	return w, err
}

// AllInFile reports whether another process can read every record.
func (w *Writer) AllInFile() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.files != nil && w.inMemory == 0
}

// Callers gives the connections to the socket of a ring that has a drainer of its own and no address. It is nil for any other.
func (w *Writer) Callers() <-chan net.Conn { return w.home.offered }

// Tail is where the next record will begin.
func (w *Writer) Tail() uint64 { return w.tail.Load() }

// Free is where the first record that is not free begins.
func (w *Writer) Free() uint64 { return w.free.Load() }

// Used is how many bytes are not free.
func (w *Writer) Used() uint64 {
	free := w.free.Load()
	return w.tail.Load() - free
}

// Append adds a record whose payload is in two parts, unless more than limit bytes would then be in use, or the ring is closed.
// The records from AppendApart don't count.
func (w *Writer) Append(limit uint64, kind clientproto.Kind, payload, more []byte) bool {
	head := headOf(kind)
	return w.appendBody(limit, false, head[:], payload, more)
}

// AppendApart is Append for a record that has a room of its own, of which limit is the size.
func (w *Writer) AppendApart(limit uint64, kind clientproto.Kind, payload []byte) bool {
	head := headOf(kind)
	return w.appendBody(limit, true, head[:], payload, nil)
}

func headOf(kind clientproto.Kind) (head [Overhead - prefixBytes]byte) {
	binary.LittleEndian.PutUint64(head[:], uint64(Now().Microseconds()))
	head[8] = byte(kind)
	return head
}

// AppendAgain adds a body from Record.AppendMoved.
func (w *Writer) AppendAgain(body []byte) { w.appendBody(NoLimit, false, body, nil, nil) }

func (w *Writer) appendBody(limit uint64, apart bool, a, b, c []byte) bool {
	length := len(a) + len(b) + len(c)
	w.mu.Lock()
	defer w.mu.Unlock()
	at, free := w.tail.Load(), w.free.Load()
	end := at + prefixBytes + uint64(length)
	switch {
	case w.closed:
		return false
	case apart:
		if w.apart.from(free)+end-at > limit {
			return false
		}
		w.apart.add(at, end)
	case end-free > limit && end-free-w.apart.from(free) > limit:
		return false
	}
	for (w.first+uint64(len(w.blocks)))*blockBytes < end {
		w.addBlock()
	}
	w.store(w.store(w.store(at+prefixBytes, a), b), c)
	var sum uint32
	for from := at + prefixBytes; from < end; { // of the copy, which lets the parts stay on their caller's stack
		part := w.bytesAt(from, end)
		sum, from = crc32.Update(sum, crc32.IEEETable, part), from+uint64(len(part))
	}
	var prefix [prefixBytes]byte
	binary.LittleEndian.PutUint32(prefix[:], uint32(length))
	binary.LittleEndian.PutUint32(prefix[4:], sum^w.salt^uint32(at))
	w.store(at, prefix[:])
	if w.tail.Store(end); w.files != nil && w.files.mapped[asleepAt] != 0 {
		w.files.ringBell()
	}
	if w.lacksSlot() && !w.preparing.Swap(true) {
		w.prepare.Reset(0)
	}
	return true
}

// bytesAt returns the ring's own bytes between two positions, as far as one block has them. The caller holds mu.
func (w *Writer) bytesAt(from, to uint64) []byte {
	rest := w.blocks[from/blockBytes-w.first].slot[8+from%blockBytes:]
	return rest[:min(uint64(len(rest)), to-from)]
}

func (w *Writer) store(at uint64, b []byte) (end uint64) {
	for end = at + uint64(len(b)); at < end; {
		n := copy(w.bytesAt(at, end), b)
		at, b = at+uint64(n), b[n:]
	}
	return end
}

func (w *Writer) addBlock() {
	var next block
	if len(w.spare) > 0 {
		next.slot = w.spare[0]
		w.spare = slices.Delete(w.spare, 0, 1)
	} else if next.slot = w.grow(); next.slot == nil {
		if next.slot, w.unused = w.unused, nil; next.slot == nil {
			next.slot = make([]byte, slotBytes)
		}
		next.inMemory = true
		w.countInMemory(1)
	}
	binary.LittleEndian.PutUint64(next.slot, w.first+uint64(len(w.blocks))+1)
	w.blocks = append(w.blocks, next)
}

// grow returns a new slot of the file, or nil.
func (w *Writer) grow() []byte {
	if w.files == nil {
		return nil
	}
	w.growing.Lock()
	defer w.growing.Unlock()
	if w.hasFresh.Swap(false) {
		return w.fresh
	}
	return w.files.grow()
}

func (w *Writer) countInMemory(change int) {
	if w.inMemory += change; w.files != nil {
		w.files.mapped[inMemoryAt] = byte(min(w.inMemory, 1))
	}
}

// lacksSlot reports whether the next block has none, and is not far off. The caller holds mu.
func (w *Writer) lacksSlot() bool {
	return len(w.spare) == 0 && w.unused == nil && !w.hasFresh.Load() && !w.closed && (w.first > 0 || len(w.blocks) != 1 || w.tail.Load() > blockBytes/2)
}

// Prepare gets the next block's slot ready, which spares an Append the system calls. It also runs by itself.
func (w *Writer) Prepare() {
	defer w.preparing.Store(false)
	w.mu.Lock()
	due := w.lacksSlot()
	w.mu.Unlock()
	if !due || w.growAhead() {
		return
	}
	unused := make([]byte, slotBytes)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unused = unused
}

// growAhead reports whether the file has a fresh slot now.
func (w *Writer) growAhead() bool {
	w.growing.Lock()
	defer w.growing.Unlock()
	if !w.hasFresh.Load() && w.files != nil {
		w.fresh = w.files.grow()
		w.hasFresh.Store(w.fresh != nil)
	}
	return w.fresh != nil
}

// Read implements Bytes for positions that are not free. It never goes past the last record.
func (w *Writer) Read(p []byte, at uint64) int {
	tail := w.tail.Load()
	if at >= tail {
		return 0
	}
	w.mending.RLock()
	defer w.mending.RUnlock()
	w.mu.Lock()
	whole := w.bytesAt(at, tail)
	w.mu.Unlock()
	return copy(p, whole)
}

// SetLent says whether a drainer in another process stores its progress in the file.
func (w *Writer) SetLent(lent bool) { w.lent.Store(lent) }

// Stored returns that drainer's progress, if it is whole.
func (w *Writer) Stored() (Progress, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.files == nil || w.closed {
		return Progress{}, false
	}
	stored := [ProgressBytes]byte(w.files.mapped[drainedAt:])
	return ParseProgress(stored[:])
}

// SetProgress stores the drainer's progress, and takes back the blocks that are free.
func (w *Writer) SetProgress(p *Progress) {
	w.mending.RLock()
	defer w.mending.RUnlock()
	if w.progress, w.hasProgress = *p, true; w.files != nil {
		b := p.Encode()
		at := drainedAt // the two places take turns, so that a kill tears only one
		if w.files.turn = !w.files.turn; w.files.turn || w.lent.Load() {
			at = pumpedAt
		}
		copy(w.files.mapped[at:], b[:])
	}
	if w.free.Swap(p.Free)/blockBytes == p.Free/blockBytes {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	freed := int(p.Free/blockBytes - w.first)
	for _, b := range w.blocks[:freed] {
		if b.inMemory {
			w.unused = b.slot
			w.countInMemory(-1)
		} else {
			w.spare = append(w.spare, b.slot)
		}
	}
	w.blocks, w.first = slices.Delete(w.blocks, 0, freed), w.first+uint64(freed)
}

// SetUnreported lists the entities with dropped keys that are in no record.
func (w *Writer) SetUnreported(entities []string) {
	list := appendUnreported(nil, entities)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unreported = list; w.files != nil && !w.closed {
		copy(w.files.mapped[unreportedAt+1:], list[1:])
		w.files.mapped[unreportedAt] = list[0]
	}
}

// Close follows the drainer's end. The files stay for another drainer, unless they are settled up to their end.
func (w *Writer) Close(settled uint64) {
	w.mending.Lock()
	defer w.mending.Unlock()
	if settled < w.tail.Load() && !w.closed && w.lacksFile() {
		_ = w.makeFiles() // or else the cluster reports the loss
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.growing.Lock()
	defer w.growing.Unlock()
	if w.prepare.Stop(); w.files != nil && !w.closed {
		w.files.close(settled >= w.tail.Load())
	}
	w.closed, w.blocks, w.spare, w.unused = true, nil, nil, nil
}
