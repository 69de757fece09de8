package client

import "reflect"

// fieldOf returns nil unless of points at a struct with such a field.
func fieldOf[T any](of any, name string) *T {
	field, _ := pointerTo(namedField(of, name)).(*T)
	return field
}

// partOf is fieldOf for a struct, or a pointer to one, whose type has no name here.
func partOf(of any, name string) any { return pointerTo(reflect.Indirect(namedField(of, name))) }

func namedField(of any, name string) reflect.Value {
	whole := reflect.Indirect(reflect.ValueOf(of))
	if whole.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	return whole.FieldByName(name)
}

// pointerTo also serves a value that was reached by an unexported field. It returns nil for one with no address.
func pointerTo(value reflect.Value) any {
	if !value.CanAddr() {
		return nil
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Interface()
}
