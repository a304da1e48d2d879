//go:build !amd64

package prediction

func extremes(values []byte) (lowest, highest int8) { return extremesPlainly(values) }
