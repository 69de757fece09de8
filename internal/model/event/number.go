package event

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"rove.example/rove/internal/base/codec"
)

// number is a JSON number in a form that does not depend on its spelling.
// It is a whole number of up to 64 bits, or else a float64 that spells it exactly, or else a hash of its digits.
type number struct {
	kind uint64 // seedNumber or seedMinus for whole numbers, else seedFloat or seedDigits
	bits uint64 // the magnitude, the float's bits, or the hash
}

func wholeNumber(minus bool, magnitude uint64) number {
	if minus && magnitude != 0 {
		return number{seedMinus, magnitude}
	}
	return number{seedNumber, magnitude}
}

func floatNumber(minus bool, magnitude float64) number {
	if magnitude < 1<<64 && magnitude == math.Trunc(magnitude) {
		return wholeNumber(minus, uint64(magnitude))
	}
	if minus {
		magnitude = -magnitude
	}
	return number{seedFloat, math.Float64bits(magnitude)}
}

// scanDigits appends the digits from b[i] on to v, which may overflow.
func scanDigits(b []byte, i int, v uint64) (value uint64, next int) {
	for ; uint(i) < uint(len(b)) && b[i]-'0' <= 9; i++ {
		v = v*10 + uint64(b[i]-'0')
	}
	return v, i
}

func scanNumber(b []byte, i int) (n number, next int) {
	minus := at(b, i) == '-'
	if minus {
		i++
	}
	start := i
	v, i := scanDigits(b, i, 0)
	if i == start || b[start] == '0' && i > start+1 {
		return n, ^start
	}
	point := i
	if at(b, i) == '.' {
		v, i = scanDigits(b, i+1, v)
		if i == point+1 {
			return n, ^i
		}
	}
	end := i
	switch {
	case at(b, i)|0x20 == 'e':
		i++
		if at(b, i) == '+' || at(b, i) == '-' {
			i++
		}
		first := i
		_, i = scanDigits(b, i, 0)
		if i == first {
			return n, ^i
		}
	case end == point && end-start <= 19:
		return wholeNumber(minus, v), i
	case end-start <= 16:
		// Both sides are exact as floats, so the quotient is correctly rounded.
		return floatNumber(minus, float64(v)/math.Pow10(end-point-1)), i
	}
	if v, ok := exactWhole(b[start:end], point-start, b[end:i]); ok {
		return wholeNumber(minus, v), i
	}
	text := codec.View(b[start:i])
	if f, exact := Double(text); exact {
		return floatNumber(minus, f), i
	}
	digits := appendNormal(nil, text)
	if minus {
		digits = append(digits, '-')
	}
	return number{seedDigits, hashText(digits)}, i
}

// Double returns the float64 that is nearest to a JSON number, and reports whether that float's shortest
// spelling has the same value. So 0.1 is exact, and 0.10000000000000001 is not.
func Double(text string) (f float64, exact bool) {
	const alwaysExact = 15 // digits
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || len(text) <= alwaysExact && strings.IndexByte(text, 'e') < 0 && strings.IndexByte(text, 'E') < 0 {
		return f, err == nil
	}
	var room [3][40]byte
	shortest := strconv.AppendFloat(room[0][:0], f, 'e', -1, 64)
	return f, bytes.Equal(appendNormal(room[1][:0], text), appendNormal(room[2][:0], codec.View(shortest)))
}

// appendNormal appends a number's significant digits and its exponent, without its sign. Zero has none.
func appendNormal(b []byte, text string) []byte {
	mantissa, power, _ := strings.Cut(strings.ToLower(strings.TrimPrefix(text, "-")), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := bytes.TrimLeft(append(append(b, whole...), fraction...), "0")
	shift := int64(len(digits) - len(fraction))
	digits = bytes.TrimRight(digits, "0")
	if len(digits) == 0 {
		return nil
	}
	exponent, err := strconv.ParseInt(cmp.Or(power, "0"), 10, 62)
	if err != nil {
		digits = append(append(digits, 'e'), power...)
	}
	return strconv.AppendInt(append(digits, 'e'), exponent+shift, 10)
}

// exactWhole returns a decimal's value if that is a whole number of 64 bits.
// whole counts the digits before the point, and exponent is "" or like "e-3".
func exactWhole(digits []byte, whole int, exponent []byte) (v uint64, ok bool) {
	if len(exponent) > 0 {
		shift, err := strconv.ParseInt(codec.View(exponent[1:]), 10, 24)
		if err != nil {
			return 0, false
		}
		whole += int(shift)
	}
	for i := 0; i < len(digits) || whole > 0 && v != 0; i++ {
		digit := uint64(0)
		if i < len(digits) {
			if digits[i] == '.' {
				continue
			}
			digit = uint64(digits[i] - '0')
		}
		whole--
		if whole < 0 {
			if digit != 0 {
				return 0, false
			}
			continue
		}
		hi, lo := bits.Mul64(v, 10)
		v = lo + digit
		if hi != 0 || v < lo {
			return 0, false
		}
	}
	return v, true
}

// SameNumber reports whether two texts are JSON numbers with one value.
func SameNumber(a, b string) bool {
	x, endA := scanNumber(codec.Unview(a), 0)
	y, endB := scanNumber(codec.Unview(b), 0)
	return endA == len(a) && endB == len(b) && x == y
}
