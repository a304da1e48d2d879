package workload

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Pick says which shards a client works on. The zero value is uniform.
type Pick struct {
	Order Order
	// Exponent is that of the Zipf curve.
	Exponent float64
}

// Order is a way to pick shards.
type Order uint8

// The orders.
const (
	Uniform Order = iota
	Sequential
	Assigned
	Zipf
)

var orders = [...]string{"uniform", "sequential", "assigned", "zipf"}

// MarshalText implements encoding.TextMarshaler.
func (p Pick) MarshalText() ([]byte, error) {
	if p.Order == Zipf {
		return fmt.Appendf(nil, "zipf:%g", p.Exponent), nil
	}
	return []byte(orders[p.Order]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Pick) UnmarshalText(text []byte) error {
	for order, name := range orders[:Zipf] {
		if string(text) == name {
			*p = Pick{Order: Order(order)}
			return nil
		}
	}
	if s, ok := strings.CutPrefix(string(text), "zipf:"); ok {
		if exponent, err := strconv.ParseFloat(s, 64); err == nil && exponent >= 0 && !math.IsInf(exponent, 0) {
			*p = Pick{Zipf, exponent}
			return nil
		}
	}
	return fmt.Errorf(`pick %q must be "assigned", "sequential", "uniform" or "zipf:S" with S at least 0`, text)
}
