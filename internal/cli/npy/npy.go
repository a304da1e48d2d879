// Package npy reads a table of yes-or-no labels from a NumPy .npy file, and begins files of other tables.
package npy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// The header is a Python literal, which NumPy always writes in these forms.
var (
	dtypePattern   = regexp.MustCompile(`'descr': *'([<>|=])([biuf])([1248])'`)
	shapePattern   = regexp.MustCompile(`'shape': *\((\d{1,9}), *(\d{1,9}),?\)`)
	vectorPattern  = regexp.MustCompile(`'shape': *\((\d{1,9}),\)`)
	fortranPattern = regexp.MustCompile(`'fortran_order': *True`)
)

// ones holds the bits of 1.0 in each width of float. Since only 0 and 1 are wanted, nothing need be converted.
var ones = map[int]uint64{2: 0x3c00, 4: uint64(math.Float32bits(1)), 8: math.Float64bits(1)}

// Labels decodes an array of items by classes, of any boolean, integer or floating type, in which every
// value is 0 or 1. The result is class-major.
func Labels(file []byte, classes int) ([]byte, error) {
	header, data, err := split(file)
	if err != nil {
		return nil, err
	}
	dtype, shape := dtypePattern.FindStringSubmatch(header), shapePattern.FindStringSubmatch(header)
	if dtype == nil || shape == nil || shape[2] != strconv.Itoa(classes) {
		return nil, fmt.Errorf("want booleans or numbers of shape (items, %d), a column for each class; the file has %.200s", classes, header)
	}
	items, _ := strconv.Atoi(shape[1])
	width, _ := strconv.Atoi(dtype[3])
	if items == 0 || len(data) != items*classes*width {
		return nil, fmt.Errorf("%d items of %d classes in %d bytes: the array is empty or cut short", items, classes, len(data))
	}
	one, minusZero := uint64(1), uint64(0)
	if dtype[2] == "f" {
		one, minusZero = ones[width], 1<<(8*width-1)
	}
	fortran := fortranPattern.MatchString(header)
	labels := make([]byte, items*classes)
	for i := range labels {
		item, class := i/classes, i%classes
		if fortran {
			item, class = i%items, i/items
		}
		switch bitsOf(data[i*width:][:width], dtype[1]) {
		case 0, minusZero:
		case one:
			labels[class*items+item] = 1
		default:
			return nil, fmt.Errorf("the label at [%d, %d] is neither 0 nor 1", item, class)
		}
	}
	return labels, nil
}

// AreLabels says whether Labels would take a file for some number of classes, and find both a 0 and a 1 in it.
// So it does for ClassNumbers, with too few classes for a signal's values.
func AreLabels(file []byte) bool {
	if IsVector(file) {
		const mostClasses = 64
		_, err := ClassNumbers(file, mostClasses)
		return err == nil
	}
	header, _, _ := split(file)
	shape := shapePattern.FindStringSubmatch(header)
	if shape == nil {
		return false
	}
	classes, _ := strconv.Atoi(shape[2])
	labels, err := Labels(file, classes)
	return err == nil && slices.Contains(labels, 0) && slices.Contains(labels, 1)
}

const magic = "\x93NUMPY"

// Is says whether a file begins as a .npy file does.
func Is(file []byte) bool { return bytes.HasPrefix(file, []byte(magic)) }

// IsVector says whether a file holds an array of one dimension.
func IsVector(file []byte) bool {
	header, _, err := split(file)
	return err == nil && vectorPattern.MatchString(header)
}

// maxLabels is far above what an exchange takes. It keeps a mistaken file from being expanded into gigabytes.
const maxLabels = 1 << 26

// ClassNumbers decodes a vector of integers, each the class of an item and counted from 0. The result is as from Labels.
func ClassNumbers(file []byte, classes int) ([]byte, error) {
	header, data, err := split(file)
	if err != nil {
		return nil, err
	}
	dtype, shape := dtypePattern.FindStringSubmatch(header), vectorPattern.FindStringSubmatch(header)
	if dtype == nil || shape == nil || dtype[2] != "i" && dtype[2] != "u" {
		return nil, fmt.Errorf("want integers of shape (items,), the class of each item; the file has %.200s", header)
	}
	items, _ := strconv.Atoi(shape[1])
	width, _ := strconv.Atoi(dtype[3])
	if items == 0 || len(data) != items*width || items*classes > maxLabels {
		return nil, fmt.Errorf("%d items in %d bytes: the array is empty, cut short or far too long", items, len(data))
	}
	labels := make([]byte, items*classes)
	for item := range items {
		class := bitsOf(data[item*width:][:width], dtype[1])
		negative := dtype[2] == "i" && class>>(8*width-1) == 1
		if negative || class >= uint64(classes) {
			return nil, fmt.Errorf("the class of item %d is not from 0 to %d", item, classes-1)
		}
		labels[int(class)*items+item] = 1
	}
	return labels, nil
}

// bitsOf reads one element of an array in NumPy's byte order.
func bitsOf(element []byte, order string) uint64 {
	var word [8]byte
	copy(word[:], element)
	if order == ">" {
		slices.Reverse(word[:len(element)])
	}
	return binary.LittleEndian.Uint64(word[:])
}

func split(file []byte) (header string, data []byte, err error) {
	rest, ok := bytes.CutPrefix(file, []byte(magic))
	if !ok || len(rest) < 6 {
		return "", nil, errors.New("not a .npy file; write one with numpy.save")
	}
	var length int
	switch rest[0] {
	case 1:
		length, rest = int(binary.LittleEndian.Uint16(rest[2:])), rest[4:]
	case 2, 3:
		length, rest = int(binary.LittleEndian.Uint32(rest[2:])), rest[6:]
	default:
		return "", nil, fmt.Errorf(".npy format %d is unknown to this release", rest[0])
	}
	if length > len(rest) {
		return "", nil, errors.New("the file ends inside its header")
	}
	return string(bytes.TrimSpace(rest[:length])), rest[length:], nil
}
