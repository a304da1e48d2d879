// Package bitflip lets a test do to any value what bad memory does, without knowing how the value is laid out.
package bitflip

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// A Place is one number, boolean or string in memory.
type Place struct {
	// Path leads to it, without indices or keys, as in ".pages.receipts.Version".
	Path string
	// Flip flips its lowest bit, or that of its last byte.
	Flip func()
}

// Places lists all that can be reached from a pointer, exported or not, including the keys of maps.
// It does not follow the struct fields that have one of the skipped names.
func Places(root any, skipped ...string) []Place {
	w := walker{skipped: skipped}
	w.walk(reflect.ValueOf(root), "")
	return w.places
}

// Paths lists the paths of some places, each once.
func Paths(places []Place) (paths []string) {
	for _, p := range places {
		if !slices.Contains(paths, p.Path) {
			paths = append(paths, p.Path)
		}
	}
	return paths
}

type walker struct {
	skipped []string
	places  []Place
}

func (w *walker) walk(v reflect.Value, path string) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			w.walk(v.Elem(), path)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if name, field := v.Type().Field(i).Name, v.Field(i); !slices.Contains(w.skipped, name) {
				w.walk(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem(), path+"."+name)
			}
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			w.walk(v.Index(i), path)
		}
	case reflect.Map:
		keys := v.MapKeys()
		slices.SortFunc(keys, func(a, b reflect.Value) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		for _, key := range keys {
			// Neither can be changed where it lies, so the entry is replaced by a copy that has been changed.
			otherKey, otherValue := copyOf(key), copyOf(v.MapIndex(key))
			entry := walker{skipped: w.skipped}
			entry.walk(otherValue, path+".value")
			entry.walk(otherKey, path+".key")
			for _, p := range entry.places {
				w.places = append(w.places, Place{p.Path, func() {
					v.SetMapIndex(otherKey, reflect.Value{})
					p.Flip()
					v.SetMapIndex(otherKey, otherValue)
				}})
			}
		}
	default:
		if v.Kind() == reflect.Bool || v.CanInt() || v.CanUint() || v.Kind() == reflect.String && v.Len() > 0 {
			w.places = append(w.places, Place{path, func() { v.Set(flipped(v)) }})
		}
	}
}

func flipped(v reflect.Value) reflect.Value {
	other := reflect.New(v.Type()).Elem()
	switch {
	case v.CanInt():
		other.SetInt(v.Int() ^ 1)
	case v.CanUint():
		other.SetUint(v.Uint() ^ 1)
	case v.Kind() == reflect.String:
		text := []byte(v.String())
		text[len(text)-1] ^= 1
		other.SetString(string(text))
	default:
		other.SetBool(!v.Bool())
	}
	return other
}

func copyOf(v reflect.Value) reflect.Value {
	other := reflect.New(v.Type()).Elem()
	other.Set(v)
	return other
}
