package local

import (
	"errors"
	"syscall"
	"testing"
)

// No other test uses these hosts, and port 0 is never in use.
func TestAKeptAddressIsNotReservedAgain(t *testing.T) {
	if err := errors.Join(Keep("127.0.0.2:0"), Keep("127.0.0.2:0")); err != nil {
		t.Fatal(err)
	}
	if err := reserve("127.0.0.2:0"); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("reserving a kept address gave %v", err)
	}
	if err := probe("127.0.0.3:0"); err != nil {
		t.Errorf("another address is not free: %v", err)
	}
}
