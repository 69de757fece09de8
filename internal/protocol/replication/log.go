package replication

import (
	"encoding/binary"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/invariant"
)

// pageBytes is how much of its applied entries a log keeps in memory. The rest is in pages, in a table.
const pageBytes = 8 << 10

// maxLately is how many terms a log remembers, for the word of a commit that comes some elections late.
const maxLately = 8

// log is one member's entries of one shard. Their indexes follow these, in this order:
//
//	base     every keeper has synced the log through here, so those entries are gone
//	paged    the entries after base and through here are in pages, for a keeper that is behind
//	applied  the tables hold the entries through here
type log struct {
	entries              entries // those after paged
	base, paged, applied uint64
	newest               term

	older  []term   // from the one that base is in
	lately []term   // the last few that began here, also if they are trimmed
	pages  []uint64 // the last index of each
	shard  int
	store  *store
}

// term is a run of entries that one leader made.
type term struct {
	first  uint64
	ballot Ballot
}

func (l *log) end() uint64 { return l.paged + uint64(l.entries.len()) }

// entry returns one that is in memory.
func (l *log) entry(index uint64) []byte { return l.entries.at(int(index - l.paged - 1)) }

// framed returns those after one index and through another, which are in memory, each behind its length.
func (l *log) framed(after, through uint64) []byte {
	return l.entries.framed(int(after-l.paged), int(through-l.paged))
}

func (l *log) unappliedBytes() int { return len(l.framed(l.applied, l.end())) }

// ballotAt takes an index from base through end.
func (l *log) ballotAt(index uint64) Ballot {
	if index >= l.newest.first {
		return l.newest.ballot
	}
	for _, t := range slices.Backward(l.older) {
		if index >= t.first {
			return t.ballot
		}
	}
	panic("replication: the ballot of an entry before the log's base is needed")
}

// has reports whether the log reaches an entry. It is then the same log, up to there, as any other that does.
func (l *log) has(index uint64, ballot Ballot) bool {
	return index >= l.base && index <= l.end() && l.ballotAt(index) == ballot
}

// push adds a copy of an entry.
func (l *log) push(ballot Ballot, entry []byte) {
	if ballot != l.newest.ballot {
		invariant.Check(ballot.After(l.newest.ballot), "ballots rise along a log")
		l.older, l.newest = append(l.older, l.newest), term{l.end() + 1, ballot}
		l.lately = append(l.lately[max(0, len(l.lately)-maxLately+1):], l.newest)
	}
	l.entries.push(entry)
}

// truncate drops the entries after an index.
func (l *log) truncate(index uint64) {
	invariant.Check(index >= l.applied, "an applied entry is never dropped")
	l.entries.truncate(int(index - l.paged))
	for l.newest.first > index {
		last := len(l.older) - 1
		l.newest, l.older = l.older[last], l.older[:last]
	}
}

// drops reports whether a trim through an index would drop any entry.
func (l *log) drops(index uint64) bool {
	return index > l.paged || len(l.pages) > 0 && index >= l.pages[0]
}

// trim drops applied entries up to an index, and moves those that remain to a page once they are many.
func (l *log) trim(index uint64) {
	index = min(index, l.applied)
	for len(l.pages) > 0 && l.pages[0] <= index {
		own, key := l.store.pagesOf(l.shard), l.pageKey(l.pages[0])
		l.store.Delete(l.store.pages, key)
		if l.base, l.pages = l.pages[0], l.pages[1:]; len(l.pages) == 0 {
			l.store.Clear(own) // which gives their room back soon
		} else if l.store.sixth {
			l.store.Delete(own, key)
		}
	}
	if index > l.paged {
		l.release(index, l.store.room)
		l.base = index
	}
	for len(l.older) > 0 && l.termAfter(0).first <= l.base {
		l.older = l.older[1:]
	}
	for len(l.framed(l.paged, l.applied)) >= pageBytes {
		l.addPage()
	}
}

func (l *log) termAfter(i int) term {
	if i+1 < len(l.older) {
		return l.older[i+1]
	}
	return l.newest
}

// release frees the memory of the applied entries through an index, but for some room.
func (l *log) release(index uint64, room int) {
	l.entries.drop(int(index-l.paged), room)
	l.paged = index
}

func (l *log) addPage() {
	var page batch
	last := l.fill(&page, l.paged, l.applied, pageBytes, nil)
	space := l.store.pages
	if l.store.sixth {
		space = l.store.pagesOf(l.shard)
	}
	l.store.Retire(space, l.pageKey(last), 0, page.entries)
	l.pages = append(l.pages, last)
	l.release(last, 2*pageBytes) // the next page would only grow again
}

func (l *log) pageKey(last uint64) string {
	return codec.View(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(l.shard)), last))
}

// restart empties the log, and makes it go on after an entry that is taken as applied.
func (l *log) restart(index uint64, ballot Ballot) {
	l.truncate(l.applied)
	l.trim(l.applied)
	*l = log{entries: l.entries, base: index, paged: index, applied: index, newest: term{index, ballot}, shard: l.shard, store: l.store}
}

// fill is encode without a copy, where the entries lie in memory as they are wanted. The batch is valid until the log or its store is used again.
func (l *log) fill(b *batch, prev, last uint64, limit int, rewrite func([]byte, uint64) []byte) (through uint64) {
	b.prev, b.prevBallot, b.entries = prev, l.ballotAt(prev), nil
	if last <= prev {
		return prev
	}
	if rewrite == nil && prev >= max(l.paged, l.newest.first) {
		if b.entries = l.framed(prev, last); len(b.entries) <= limit {
			return last
		}
	}
	if b.entries, through = l.encode(l.store.encoded[:0], prev, last, limit, rewrite); cap(b.entries) <= maxScratch {
		l.store.encoded = b.entries
	}
	return through
}

// encode appends a batch's entries: those after prev and through last, until it has about limit bytes. It returns the
// index that it came to. rewrite, if set, may append another form of an entry that is not applied yet.
func (l *log) encode(b []byte, prev, last uint64, limit int, rewrite func([]byte, uint64) []byte) ([]byte, uint64) {
	limit += len(b)
	ballot := l.ballotAt(prev)
	add := func(entry []byte) {
		prev++
		if next := l.ballotAt(prev); next != ballot {
			b, ballot = appendBallotChange(b, next), next
		}
		b = appendEntry(b, entry)
	}
	for prev < min(l.paged, last) && len(b) < limit {
		for r := l.pageAfter(prev); r.next(); {
			if r.index > prev && r.index <= last {
				add(r.entry)
			}
		}
	}
	for prev < last && len(b) < limit {
		entry := l.entry(prev + 1)
		if rewrite != nil && prev >= l.applied && len(entry) > 0 {
			l.store.rewritten = rewrite(l.store.rewritten[:0], prev+1)
			entry = l.store.rewritten
		}
		add(entry)
	}
	return b, prev
}

// pageAfter reads the page that holds the entry after an index.
func (l *log) pageAfter(index uint64) batchReader {
	i, _ := slices.BinarySearch(l.pages, index+1)
	page := batch{prev: l.base, entries: l.store.Get(l.store.pagesOf(l.shard), l.pageKey(l.pages[i]))}
	if len(page.entries) == 0 {
		page.entries = l.store.Get(l.store.pages, l.pageKey(l.pages[i]))
	}
	invariant.Check(len(page.entries) > 0, "a log's pages are on the disk")
	if i > 0 {
		page.prev = l.pages[i-1]
	}
	page.prevBallot = l.ballotAt(page.prev)
	return page.reader()
}
