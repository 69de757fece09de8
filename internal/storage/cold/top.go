package cold

import (
	"bytes"
	"sort"
)

// topKeyBytes is how much of a key a topIndex keeps.
const topKeyBytes = 256

// topIndex is the index of a file's pages, as it stays in memory. Its keys are cut to topKeyBytes, and
// one that then equals the one before it is left empty. Each is whole at the start of its page.
type topIndex []byte

func cutKey(key []byte) []byte { return key[:min(len(key), topKeyBytes)] }

func newTopIndex(stored index) topIndex {
	var w indexWriter
	for i := range stored.len() {
		key := cutKey(stored.key(i))
		if i > 0 && bytes.Equal(key, cutKey(stored.key(i-1))) {
			key = nil
		}
		w.add(key, stored.extent(i).len())
	}
	return w.finish(make([]byte, 0, w.size()+12), stored.extent(0).start)
}

func (x topIndex) len() int            { return index(x).len() }
func (x topIndex) extent(i int) extent { return index(x).extent(i) }

func (x topIndex) key(i int) []byte {
	if key := index(x).key(i); len(key) > 0 {
		return key
	}
	before := index(x).keysThrough(i)
	return before[max(0, len(before)-topKeyBytes):]
}

// findPage returns the page in which a key would be. It reads some only if their keys begin as that does.
func (f *file) findPage(b *buffers, key []byte) (page int, err error) {
	cut := cutKey(key)
	page = sort.Search(f.top.len()-1, func(i int) bool {
		if order := bytes.Compare(f.top.key(i+1), cut); order != 0 || len(cut) < topKeyBytes || err != nil {
			return order > 0
		}
		var next index
		next, err = f.page(b, i+1, true)
		return err == nil && bytes.Compare(next.key(0), key) > 0
	})
	return page, err
}
