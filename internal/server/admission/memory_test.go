package admission

import "testing"

// takeAll reserves a megabyte at a time for one token until it is refused.
func takeAll(t *testing.T, m *Memory, id uint32) (taken []Reservation) {
	for {
		r := m.Reserve(Holder{ID: id})
		refusal := r.Resize(1 << 20)
		if refusal == nil {
			taken = append(taken, r)
			continue
		}
		if refusal.Final {
			t.Errorf("the refusal cannot be retried: %v", refusal)
		}
		return taken
	}
}

func TestGreedyTokensLeaveMemoryForAnother(t *testing.T) {
	m := NewMemory(96 << 20)
	taken := takeAll(t, m, 1)
	if len(taken) != 32 {
		t.Errorf("one token took %d MiB of 96", len(taken))
	}
	for id := range uint32(20) {
		taken = append(taken, takeAll(t, m, 2+id)...)
	}
	modest := m.Reserve(Holder{ID: 100})
	if refusal := modest.Resize(256 << 10); refusal != nil {
		t.Errorf("beside 21 greedy tokens: %v", refusal)
	}
	small := m.Reserve(Holder{ID: 1})
	if refusal := small.Resize(UnchargedBytes); refusal != nil {
		t.Errorf("a small request of a greedy token: %v", refusal)
	}
	for _, r := range append(taken, modest, small) {
		r.Release()
	}
	if m.Used() != 0 || len(m.held) != 0 {
		t.Errorf("%d bytes and %d tokens are left", m.Used(), len(m.held))
	}
}

func TestARequestLargerThanTheBudgetIsServedOneAtATime(t *testing.T) {
	m := NewMemory(96 << 20)
	first := m.Reserve(Holder{})
	second := m.Reserve(Holder{})
	if first.Resize(200<<20) != nil || second.Resize(200<<20) == nil {
		t.Error("the first must be admitted, and the second refused")
	}
	if first.Resize(1<<20) != nil || second.Resize(200<<20) != nil {
		t.Error("shrinking the first did not make room for the second")
	}
}
