package cluster

import (
	"bytes"
	"errors"

	"github.com/klauspost/compress/zstd"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/rulebook"
)

// The compressor finds little in a dictionary of many megabytes. So from format 5 on, each set of a book past
// bySetAbove is packed against its own earlier self. The result begins with bySetMark, which no compressed text does.
const bySetAbove, bySetMark = 1 << 20, "s"

// pack compresses a text, with a version as the dictionary.
func (v *View) pack(text []byte, against uint64) ([]byte, error) {
	base, err := v.RulesText(against)
	if err != nil {
		return nil, err
	}
	if len(text) <= bySetAbove {
		return compress(text, base)
	}
	book, ofText := rulebook.Decode(text)
	earlier, ofBase := rulebook.Decode(base)
	if ofText != nil || ofBase != nil || !bytes.Equal(book.Encode(), text) {
		return compress(text, base)
	}
	packed := []byte(bySetMark)
	for _, set := range book {
		var change []byte
		if now, was := encodeSet(book, set.Name), encodeSet(earlier, set.Name); !bytes.Equal(now, was) {
			if change, err = compress(now, was); err != nil {
				return nil, err
			}
		}
		packed = codec.Bytes(codec.Bytes(packed, set.Name), change)
	}
	return packed, nil
}

func unpack(packed, base []byte) ([]byte, error) {
	sets, bySet := bytes.CutPrefix(packed, []byte(bySetMark))
	if !bySet {
		return decompress(packed, base)
	}
	var book rulebook.Book
	earlier, err := rulebook.Decode(base)
	r := codec.NewReader(sets)
	for err == nil && r.Len() > 0 {
		var one rulebook.Book
		one, err = unpackSet(encodeSet(earlier, r.Text()), r.Bytes())
		book = append(book, one...)
	}
	return book.Encode(), errors.Join(err, r.Err())
}

func encodeSet(book rulebook.Book, name string) []byte { return rulebook.Book{book.Set(name)}.Encode() }

func unpackSet(encoded, change []byte) (_ rulebook.Book, err error) {
	if len(change) > 0 {
		if encoded, err = decompress(change, encoded); err != nil {
			return nil, err
		}
	}
	return rulebook.Decode(encoded)
}

func compress(text, base []byte) ([]byte, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, base), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(text, nil), encoder.Close()
}

func decompress(packed, base []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, base), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(packed, nil)
}
