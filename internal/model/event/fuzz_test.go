package event

import (
	"bytes"
	"encoding/json"
	"math"
	"math/big"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"
)

// mayBeTooDeep reports whether text, inside one more object, could nest deeper than the standard library reads.
func mayBeTooDeep(text []byte) bool {
	const stdDepth = 10_000
	return bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) >= stdDepth
}

// FuzzParse holds the parser to the standard library's reading of the same line.
func FuzzParse(f *testing.F) {
	f.Add(typical)
	f.Add([]byte(`{"entity":"e","key":"\u00e9\n","source":"a#1","seq":1e0,"dropped":true,"resumes":true,"after":null}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if mayBeTooDeep(line) {
			t.Skip()
		}
		var e Event
		if err := new(Parser).Parse(line, &e); err != nil {
			if json.Valid(line) && strings.HasPrefix(err.Error(), "invalid JSON") {
				t.Fatalf("valid JSON: %v", err)
			}
			return
		}
		var fields map[string]json.RawMessage
		if err := json.Unmarshal(line, &fields); err != nil {
			t.Fatalf("took invalid JSON: %v", err)
		}
		for field, got := range map[string]string{"entity": e.Entity, "key": e.Key, "source": e.Source} {
			var want string
			if err := json.Unmarshal(fields[field], &want); err != nil || got != want {
				t.Fatalf("%s is %q, want %q (%v)", field, got, want, err)
			}
		}
		again := parse(t, string(AppendJSON(nil, &e)))
		if err := e.Seal(); err != nil || again.Digest != e.Digest || again.ID != e.ID || again.Key != e.Key {
			t.Fatalf("wrote %+v, read %+v (%v)", e, again, err)
		}
	})
}

// FuzzAttrs checks that Seal takes exactly the valid values, and that respelling one keeps its digest.
func FuzzAttrs(f *testing.F) {
	for _, seed := range []string{`{"b":[1,2.5e3,null],"a":"<\u00e9\ud800>"}`, `-0.25`, `"eight by"`, ` [true, false] `} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if mayBeTooDeep(value) {
			t.Skip()
		}
		e := parse(t, head+"}")
		e.Attrs = []byte(`{"v":` + string(value) + `}`)
		valid := json.Valid(e.Attrs) && utf8.Valid(value)
		if err := e.Seal(); (err == nil) != valid {
			t.Fatalf("valid is %v, but Seal gave %v", valid, err)
		} else if err != nil || !json.Valid(value) {
			return
		}
		if got := Attr(e.Attrs, "v"); !bytes.Equal(got, bytes.TrimSpace(value)) {
			t.Fatalf("Attr gave %s", got)
		}
		var decoded any
		decoder := json.NewDecoder(bytes.NewReader(e.Attrs))
		decoder.UseNumber()
		if err := decoder.Decode(&decoded); err != nil {
			t.Fatal(err)
		}
		respelled, _ := json.MarshalIndent(decoded, "", "\t")
		if countTokens(respelled) != countTokens(e.Attrs) || len(respelled) > MaxBytes {
			return // a name came twice
		}
		digest := e.Digest
		if bytes.ContainsRune(respelled, utf8.RuneError) {
			return // encoding/json may have merged halves of surrogate pairs
		}
		if e.Attrs = respelled; e.Seal() != nil || e.Digest != digest {
			t.Fatalf("%s has another digest", respelled)
		}
		if line := AppendJSON(nil, &e); bytes.ContainsRune(line, '\n') || parse(t, string(line)).Digest != digest {
			t.Fatalf("wrote %s", line)
		}
	})
}

func countTokens(text []byte) (n int) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for _, err := decoder.Token(); err == nil; _, err = decoder.Token() {
		n++
	}
	return n
}

// FuzzNumber compares the number scanner with exact arithmetic.
func FuzzNumber(f *testing.F) {
	f.Add(uint64(12), uint64(50), uint8(3), int8(0), false)
	f.Add(uint64(1), uint64(8446744073709551615), uint8(0), int8(19), true)
	f.Fuzz(func(t *testing.T, whole, fraction uint64, zeros uint8, exponent int8, minus bool) {
		text := strconv.FormatUint(whole, 10) + "." + times("0", int(zeros%20)) + strconv.FormatUint(fraction, 10)
		if exponent != 0 {
			text += "e" + strconv.Itoa(int(exponent))
		}
		exact, _ := new(big.Rat).SetString(text)
		rounded, _ := exact.Float64()
		want := floatNumber(minus, math.Abs(rounded))
		if exact.IsInt() && exact.Num().IsUint64() {
			want = wholeNumber(minus, exact.Num().Uint64())
		}
		if minus {
			text = "-" + text
		}
		if got, next := scanNumber([]byte(text), 0); got != want || next != len(text) {
			t.Fatalf("%s: got %v up to %d, want %v", text, got, next, want)
		}
	})
}
