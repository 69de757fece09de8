package cold

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/codec"
)

// A block is a few kilobytes of rows. A row has three lengths: of what its key shares with the one before,
// of the rest of its key, and of its value. That rest and the value follow. An empty value is a deletion.
func appendRow(block, before, key, value []byte) []byte {
	shared := sharedLen(before, key)
	block = codec.Uint(codec.Uint(codec.Uint(block, shared), len(key)-shared), len(value))
	return append(append(block, key[shared:]...), value...)
}

func readRow(block *codec.Reader) (shared int, rest, value []byte) {
	shared, restLen, valueLen := int(block.Uint()), int(block.Uint()), int(block.Uint())
	return shared, block.Take(restLen), block.Take(valueLen)
}

// searchBlock puts no key together. It only follows how much of the wanted one each has.
func searchBlock(block, key []byte) (value []byte, found bool) {
	for in, matched := codec.NewReader(block), 0; in.Len() > 0; {
		shared, rest, value := readRow(&in)
		if shared > matched {
			continue
		}
		if shared < matched {
			break
		}
		if order := bytes.Compare(rest, key[matched:]); order >= 0 {
			return value, order == 0
		}
		matched += sharedLen(rest, key[matched:])
	}
	return nil, false
}

// A stored block ends with one of these.
const (
	plain byte = iota
	withS2
	withDictionary
)

// pack appends a block as it is stored. The dictionary may be nil.
func pack(out, block []byte, dictionary *s2.Dict) []byte {
	start, encode, kind := len(out), s2.Encode, withS2
	if dictionary != nil && len(block) <= s2.MaxDictSrcOffset {
		encode, kind = dictionary.EncodeBetter, withDictionary
	}
	out = slices.Grow(out, s2.MaxEncodedLen(len(block)))
	if size := len(encode(out[start:cap(out)], block)); size < len(block)-len(block)/16 {
		return append(out[:start+size], kind)
	}
	return appendPlain(out, block)
}

func appendPlain(out, block []byte) []byte { return append(append(out, block...), plain) }

// unpack undoes pack. The block is part of stored, or else in the buffer.
func unpack(buffer *[]byte, stored []byte, dictionary *s2.Dict) (block []byte, err error) {
	last := len(stored) - 1
	switch room := (*buffer)[:cap(*buffer)]; {
	case last >= 0 && stored[last] == plain:
		return stored[:last], nil
	case last >= 0 && stored[last] == withS2:
		*buffer, err = s2.Decode(room, stored[:last])
	case last >= 0 && stored[last] == withDictionary && dictionary != nil:
		*buffer, err = dictionary.Decode(room, stored[:last])
	default:
		err = codec.ErrMalformed
	}
	return *buffer, err
}
