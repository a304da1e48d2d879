package checksum

import (
	"fmt"
	"reflect"
	"slices"
	"unsafe"
)

// A Layout says where the values of a type lie, so that a record's checksum covers every field that it has or is
// given later, and is still quick enough to be tested for each upload.
type Layout[T any] struct{ parts []part }

// A part is a run of plain bytes, or a string, a slice or a pointer.
type part struct {
	kind   reflect.Kind // Invalid for plain bytes
	offset uintptr
	// size is that of the run, or of what is pointed to.
	size uintptr
	// inner is nil if what is pointed to has no pointers.
	inner []part
}

// LayoutOf panics at a type that has a map, an interface, a channel or a function. The type must not contain itself.
func LayoutOf[T any]() Layout[T] { return Layout[T]{appendParts(nil, reflect.TypeFor[T](), 0)} }

// Of extends s by a record and all that it points to. The result does not depend on where any of that lies.
func (l Layout[T]) Of(s Sum, record *T) Sum { return sumParts(s, l.parts, unsafe.Pointer(record)) }

func appendParts(parts []part, t reflect.Type, offset uintptr) []part {
	switch kind := t.Kind(); kind {
	case reflect.Struct:
		for i := range t.NumField() {
			parts = appendParts(parts, t.Field(i).Type, offset+t.Field(i).Offset)
		}
		return parts
	case reflect.Array:
		for i := range uintptr(t.Len()) {
			parts = appendParts(parts, t.Elem(), offset+i*t.Elem().Size())
		}
		return parts
	case reflect.String:
		return append(parts, part{kind: kind, offset: offset})
	case reflect.Slice, reflect.Pointer:
		p := part{kind: kind, offset: offset, size: t.Elem().Size(), inner: appendParts(nil, t.Elem(), 0)}
		if !slices.ContainsFunc(p.inner, func(p part) bool { return p.kind != reflect.Invalid }) {
			p.inner = nil // the padding is then covered too, which changes only when the values are written
		}
		return append(parts, p)
	case reflect.Map, reflect.Interface, reflect.Chan, reflect.Func, reflect.UnsafePointer:
		panic(fmt.Sprintf("%v has no checksum", t))
	}
	if last := len(parts) - 1; last >= 0 && parts[last].kind == reflect.Invalid && parts[last].offset+parts[last].size == offset {
		parts[last].size += t.Size()
		return parts
	}
	return append(parts, part{offset: offset, size: t.Size()})
}

func sumParts(s Sum, parts []part, record unsafe.Pointer) Sum {
	for i := range parts {
		p := &parts[i]
		switch at := unsafe.Add(record, p.offset); p.kind {
		case reflect.String:
			s = s.WithText(*(*string)(at))
		case reflect.Slice:
			list := *(*[]byte)(at) // every slice has this header, and its length counts elements
			s = s.With(uint64(len(list)))
			if len(list) > 0 {
				s = p.sumElements(s, unsafe.Pointer(unsafe.SliceData(list)), len(list))
			}
		case reflect.Pointer:
			target := *(*unsafe.Pointer)(at)
			s = s.With(Flag(target != nil))
			if target != nil {
				s = p.sumElements(s, target, 1)
			}
		default:
			s = Of(s, unsafe.Slice((*byte)(at), p.size))
		}
	}
	return s
}

func (p *part) sumElements(s Sum, first unsafe.Pointer, count int) Sum {
	if p.inner == nil {
		return Of(s, unsafe.Slice((*byte)(first), uintptr(count)*p.size))
	}
	for i := range uintptr(count) {
		s = sumParts(s, p.inner, unsafe.Add(first, i*p.size))
	}
	return s
}

// WithText extends s by a string.
func (s Sum) WithText(text string) Sum {
	return Of(s.With(uint64(len(text))), unsafe.Slice(unsafe.StringData(text), len(text)))
}
