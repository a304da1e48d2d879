// Package canonical encodes values for hashes that nodes of different releases must agree on.
//
// The encoding depends on what a value holds and on the names of its fields. It does not depend on the order of the
// fields, on the width of a number, on how structs are embedded, or on fields that are empty. A later release can
// therefore add a field without changing any hash, until a command gives that field a value. Every saved field is
// encoded without being listed anywhere, so none can be forgotten. test/compat/README.md has the definition.
//
// To rename a field and keep its hash, give it the tag `hash:"OldName"`. Fields that are unexported or tagged
// `json:"-"` are never saved, and are left out.
package canonical

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"
)

// Append appends the encoding of v. It panics at a type that has none, such as a floating-point number.
func Append(b []byte, v any) []byte {
	b, _ = appendValue(b, reflect.ValueOf(v))
	return b
}

// AppendBytes appends the encoding of a string of bytes: its length, and then the bytes.
func AppendBytes[T string | []byte](b []byte, text T) []byte {
	b = binary.AppendUvarint(b, uint64(len(text)))
	return append(b, text...)
}

// appendValue also says whether the value is empty, in which case a struct leaves it out.
func appendValue(b []byte, v reflect.Value) (_ []byte, empty bool) {
	switch kind := v.Kind(); {
	case kind == reflect.Bool && v.Bool():
		return append(b, 1), false
	case kind == reflect.Bool:
		return append(b, 0), true
	case v.CanUint():
		return binary.AppendUvarint(b, v.Uint()), v.IsZero()
	case v.CanInt():
		return binary.AppendVarint(b, v.Int()), v.IsZero()
	case kind == reflect.String:
		return AppendBytes(b, v.String()), v.IsZero()
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return AppendBytes(b, v.Bytes()), v.Len() == 0
	case kind == reflect.Slice:
		return appendList(b, v), v.Len() == 0
	case kind == reflect.Array && v.Type().Elem().Kind() == reflect.Uint8 && v.CanAddr():
		return AppendBytes(b, v.Bytes()), v.IsZero()
	case kind == reflect.Array:
		return appendList(b, v), v.IsZero()
	case kind == reflect.Map:
		return appendMap(b, v), v.Len() == 0
	case kind == reflect.Pointer && v.IsNil():
		return append(b, 0), true
	case kind == reflect.Pointer:
		b, _ = appendValue(b, v.Elem())
		return b, false // a pointer to zero means something else than none
	case v.Type() == reflect.TypeFor[time.Time]():
		t := v.Interface().(time.Time)
		b = binary.AppendVarint(b, t.Unix())
		return binary.AppendUvarint(b, uint64(t.Nanosecond())), t.IsZero()
	case kind == reflect.Struct:
		return appendStruct(b, v)
	}
	panic(fmt.Sprintf("%v has no canonical encoding", v.Type()))
}

// appendList gives an array of bytes the same encoding as a string of them.
func appendList(b []byte, v reflect.Value) []byte {
	b = binary.AppendUvarint(b, uint64(v.Len()))
	for i := range v.Len() {
		if element := v.Index(i); element.Kind() == reflect.Uint8 {
			b = append(b, byte(element.Uint()))
		} else {
			b, _ = appendValue(b, element)
		}
	}
	return b
}

func appendMap(b []byte, v reflect.Value) []byte {
	var pairs [][]byte
	for key, value := range v.Seq2() {
		pair, _ := appendValue(nil, key)
		pair, _ = appendValue(pair, value)
		pairs = append(pairs, pair)
	}
	slices.SortFunc(pairs, bytes.Compare)
	b = binary.AppendUvarint(b, uint64(len(pairs)))
	return append(b, bytes.Join(pairs, nil)...)
}

func appendStruct(b []byte, v reflect.Value) (_ []byte, empty bool) {
	start := len(b)
	for _, f := range fieldsOf(v.Type()) {
		value := v.FieldByIndex(f.index)
		if value.IsZero() { // as most are
			continue
		}
		withField, leaveOut := appendValue(AppendBytes(b, f.name), value)
		if leaveOut {
			b = withField[:len(b)]
		} else {
			b = withField
		}
	}
	empty = len(b) == start
	return append(b, 0), empty // no name is empty, so this ends the struct
}

type field struct {
	name  string
	index []int
}

// knownFields has a []field for each reflect.Type of a struct that has been encoded.
var knownFields sync.Map

// fieldsOf lists a struct's saved fields in order of name, with those of embedded structs among them.
func fieldsOf(t reflect.Type) []field {
	if known, ok := knownFields.Load(t); ok {
		return known.([]field)
	}
	var fields []field
	for _, f := range reflect.VisibleFields(t) {
		embedded := f.Anonymous && f.Type.Kind() == reflect.Struct
		if f.IsExported() && !embedded && f.Tag.Get("json") != "-" {
			fields = append(fields, field{name: cmp.Or(f.Tag.Get("hash"), f.Name), index: f.Index})
		}
	}
	slices.SortFunc(fields, func(a, b field) int { return cmp.Compare(a.name, b.name) })
	knownFields.Store(t, fields)
	return fields
}
