// Package unexported reaches the fields of other packages' structs. If a later version lacks one, it finds nothing.
package unexported

import "reflect"

// Field returns nil unless of points at a struct with such a field.
func Field[T any](of any, name string) *T {
	field, _ := PointerTo(Named(of, name)).(*T)
	return field
}

// Part is Field for a struct whose type has no name here, also behind a pointer or an interface.
func Part(of any, name string) any { return PointerTo(behind(Named(of, name))) }

// Named is Field for any type. It returns the zero value if there is no such field.
func Named(of any, name string) reflect.Value {
	whole := behind(reflect.ValueOf(of))
	if whole.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return whole.FieldByName(name)
}

// PointerTo also serves a value that was reached by an unexported field. It returns nil for one with no address.
func PointerTo(value reflect.Value) any {
	if !value.CanAddr() {
		return nil
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Interface()
}

func behind(value reflect.Value) reflect.Value {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	return value
}

// maxWrappers bounds a search, since wrappers may point at each other.
const maxWrappers = 32

// Wrapped follows the first field of each wrapper that holds another I. It returns the struct with this package and name, or nil.
func Wrapped[I any](outermost I, path, name string) any {
	layer, wanted := reflect.ValueOf(outermost), reflect.TypeFor[I]()
	for range maxWrappers {
		if layer = behind(layer); layer.Kind() != reflect.Struct {
			return nil
		}
		if kind := layer.Type(); kind.PkgPath() == path && kind.Name() == name {
			return PointerTo(layer)
		}
		var inner reflect.Value
		for field, value := range layer.Fields() {
			if (field.Type.Implements(wanted) || reflect.PointerTo(field.Type).Implements(wanted)) && !value.IsZero() {
				inner = value
				break
			}
		}
		layer = inner
	}
	return nil
}
