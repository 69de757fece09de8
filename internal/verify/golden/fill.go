package golden

import (
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
)

// Encoding pins what a function returns for arguments whose every field has a value that follows from its name.
// The line lists those fields. One that a later format adds stays zero, as it must while the earlier is active.
func Encoding(encode any) Line {
	return func(pinned string) string {
		var texts []string
		var f filler
		if _, fields, found := strings.Cut(pinned, "\t"); found {
			f.only = strings.Fields(fields)
		}
		function := reflect.ValueOf(encode)
		for f.variant = range variants {
			var arguments []reflect.Value
			for i := range function.Type().NumIn() {
				arguments = append(arguments, reflect.New(function.Type().In(i)).Elem())
				f.fill(arguments[i], fmt.Sprint(i))
			}
			texts = append(texts, fmt.Sprintf("%x", function.Call(arguments)[0].Bytes()))
		}
		slices.Sort(f.filled)
		return strings.Join(texts, " ") + "\t" + strings.Join(slices.Compact(f.filled), " ")
	}
}

// Appends pins the Append method of each value's type.
func Appends(values ...any) map[string]Line {
	lines := map[string]Line{}
	for _, v := range values {
		method, _ := reflect.TypeOf(v).MethodByName("Append")
		lines[strings.TrimPrefix(fmt.Sprintf("%T", v), "*")] = Encoding(method.Func.Interface())
	}
	return lines
}

// variants is how many sets of values there are, so that flags are both set and clear.
const variants = 4

// deepest bounds the filling of types that hold themselves.
const deepest = 6

type filler struct {
	variant      int
	only, filled []string
}

func (f *filler) fill(v reflect.Value, path string) {
	number := 1 + crc32.ChecksumIEEE(fmt.Append(nil, f.variant, path))%251
	switch kind := v.Kind(); {
	case strings.Count(path, ".") > deepest:
	case kind == reflect.Bool:
		v.SetBool(f.variant == 0 || number%2 == 0)
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(uint64(number))
	case kind == reflect.String:
		v.SetString(fmt.Sprint("t", number))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem(), path)
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		for i := range v.Len() {
			f.fill(v.Index(i), path)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if name := path + "." + v.Type().Field(i).Name; f.only == nil || slices.Contains(f.only, name) {
				f.filled = append(f.filled, name)
				f.fill(reflect.NewAt(v.Field(i).Type(), v.Field(i).Addr().UnsafePointer()).Elem(), name) // which makes a private field settable
			}
		}
	}
}
