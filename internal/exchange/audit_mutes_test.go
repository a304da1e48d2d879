package exchange_test

import (
	"slices"
	"testing"
)

func TestOnlyTheAuditsMutesAreCounted(t *testing.T) {
	m := newMutable(t)
	m.finalize()
	m.must(auditing(2))
	m.upload(0, 0)
	m.must(muting(1, m.e().Classes[0], false))
	if counts := m.e().AuditMutes(); counts != nil {
		t.Errorf("after an operator's mute: %v", counts)
	}
	if refusal := m.fail(0, 1); refusal != nil {
		t.Fatal(refusal)
	}
	if counts := m.e().AuditMutes(); !slices.Equal(counts, []uint32{0, 1}) {
		t.Errorf("after a failed audit: %v", counts)
	}
}
