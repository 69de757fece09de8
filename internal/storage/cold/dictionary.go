package cold

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"unique"

	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// Rows repeat the names of sources and rules, and the words of messages, but seldom within one small block.
// So a large merge makes a dictionary from a sample of its rows, and each of its files has a copy.
const (
	sampleBlocks, trialBlocks = 256, 16
	// mostSampled bounds the bytes that sampling passes over, among deletions and large values.
	mostSampled = 64 << 20
	// A merge is large from dictionaryFiles of a file's size on, and if it has one part in dictionaryShare of its family.
	dictionaryFiles, dictionaryShare = 0.5, 8
	// leastGainPercent is worth compressing at a third of the speed.
	leastGainPercent = 10
)

// dictionary is the same in memory for all files that have it.
type dictionary struct {
	*s2.Dict
	stored unique.Handle[string]
}

// newDictionary returns nil for a malformed one.
func newDictionary(stored []byte) *dictionary {
	const slack = 16 // or S2 makes a copy
	d := &dictionary{stored: unique.Make(string(stored) + strings.Repeat("\x00", slack))}
	if d.Dict = s2.NewDict(codec.Unview(d.stored.Value())[:len(stored)]); d.Dict == nil {
		return nil
	}
	return d
}

// loadDictionary returns nil if the file has none.
func (f *file) loadDictionary(hurried bool) (*s2.Dict, error) {
	if f.dictionaryAt.len() == 0 {
		return nil, nil
	}
	d := f.dictionary.Load()
	if d == nil {
		stored, err := f.readSealed(new([]byte), f.dictionaryAt, hurried)
		if err != nil {
			return nil, err
		}
		if d = newDictionary(stored); d == nil {
			return nil, f.tables.damaged(f, codec.ErrMalformed)
		}
		f.dictionary.Store(d)
	}
	return d.Dict, nil
}

// largeMerge is the weight from which a merge among a family's runs may get a dictionary.
func (c *Tables) largeMerge(all []run) int64 {
	return max(int64(dictionaryFiles*float64(c.options.fileBytes)), weigh(all)/dictionaryShare)
}

// dictionaryFor returns one for a merge, or nil if none is worth its time.
func (c *Tables) dictionaryFor(m *merge) (*s2.Dict, error) {
	v := c.hold()
	defer c.release(v)
	all, _ := v.runsOf(m.family)
	var inputs run
	for _, r := range all {
		if m.reads(&r) {
			inputs.add(r.tables...)
		}
	}
	if m.family == disk.Passing || inputs.weight < c.largeMerge(all) {
		return nil, nil
	}
	c.sampling.Lock()
	defer c.sampling.Unlock()
	blocks, err := c.sample(v, m, &inputs)
	if err != nil || len(blocks) <= trialBlocks {
		return nil, err
	}
	d := s2.MakeDict(repeatedText(blocks[trialBlocks:]), nil)
	var with, without int
	for _, block := range blocks[:trialBlocks] {
		with, without = with+len(pack(nil, block, d)), without+len(pack(nil, block, nil))
	}
	if with*100 > without*(100-leastGainPercent) {
		d, with = nil, without
	}
	c.gainPercent[m.family].Store(int64(100 - 100*with/without))
	return d, nil
}

// sample returns blocks like those that a merge will write, from random places. They have nothing of deleted rows, which must not outlast an erasure.
func (c *Tables) sample(v *version, m *merge, inputs *run) (blocks [][]byte, err error) {
	starts := make([][]byte, sampleBlocks+trialBlocks)
	for i := range starts {
		if starts[i], err = inputs.randomKey(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	var last []byte
	passed := 0
	for _, from := range starts {
		if bytes.Compare(from, last) <= 0 || passed >= mostSampled { // a row that is taken twice would seem to recur
			continue
		}
		block := make([]byte, 0, c.options.blockBytes+c.options.blockBytes/8)
		last = last[:0]
		rows := v.newCursor(from, disk.EndOfSpaces, m.reads)
		for _, at := range rows.heap {
			passed += len(at.value)
		}
		for at := rows.row(); at != nil && passed < mostSampled; at = rows.row() {
			if passed += len(at.key) + len(at.value) + rowWeight; len(block)+len(at.value) > c.options.blockBytes {
				break
			}
			if len(at.value) > 0 {
				block, last = appendRow(block, last, at.key, at.value), append(last[:0], at.key...)
			}
			rows.next()
		}
		if err := rows.close(); err != nil {
			return nil, err
		}
		if len(block) > 0 {
			blocks = append(blocks, block)
		}
	}
	rand.Shuffle(len(blocks), reflect.Swapper(blocks))
	return blocks, nil
}

// randomKey returns the start of a block.
func (r *run) randomKey() ([]byte, error) {
	tables := r.tables
	for at := rand.Int64N(r.size); at >= tables[0].size; tables = tables[1:] {
		at -= tables[0].size
	}
	f, b := tables[0].file, newBuffers()
	defer b.free()
	page, err := f.page(b, rand.IntN(f.top.len()), false)
	if err != nil {
		return nil, err
	}
	return bytes.Clone(page.key(rand.IntN(page.len()))), nil
}

// gramBytes is the length of the pieces of text that are counted.
const gramBytes = 8

// grams counts those in little room. One that has come twice keeps its place.
type grams [1 << 19]struct{ tag, count uint8 }

// count returns that of the gram at the start of b. If it has none, and can't claim one, the result is nil.
func (g *grams) count(b []byte, claim bool) *uint8 {
	hash := binary.LittleEndian.Uint64(b) * 0x9e3779b97f4a7c15 >> 32
	place := &g[hash>>8%uint64(len(g))]
	if place.tag != uint8(hash) {
		if !claim || place.count > 1 {
			return nil
		}
		place.tag, place.count = uint8(hash), 0
	}
	return &place.count
}

// each visits the counts of a text's grams.
func (g *grams) each(text []byte, claim bool, visit func(count *uint8)) {
	for ; len(text) >= gramBytes; text = text[1:] {
		if count := g.count(text, claim); count != nil {
			visit(count)
		}
	}
}

// stretch returns the start of a text that is covered by grams with some count or more, and their number.
func (g *grams) stretch(text []byte, least uint8) (covered []byte, common int) {
	for at := 0; at+gramBytes <= len(text) && at <= len(covered); at++ {
		if count := g.count(text[at:], false); count != nil && *count >= least {
			covered, common = text[:at+gramBytes], common+1
		}
	}
	return covered, common
}

// repeatedText joins the stretches that recur in some blocks, each about once, and the most common first.
func repeatedText(blocks [][]byte) (text []byte) {
	const leastGrams = 8
	g := new(grams)
	for _, block := range blocks {
		g.each(block, true, func(count *uint8) { *count = max(*count, *count+1) })
	}
	for _, least := range []uint8{8, 2} {
		for _, rest := range blocks {
			for len(rest) > 0 {
				stretch, common := g.stretch(rest, least)
				if common >= leastGrams && len(text)+len(stretch) <= s2.MaxDictSize {
					text = append(text, stretch...)
					g.each(stretch, false, func(count *uint8) { *count = 0 })
				}
				rest = rest[max(1, len(stretch)):]
			}
		}
	}
	return text
}
