package exchange

import "testing"

func TestAFlippedBitHidesNoOtherUse(t *testing.T) {
	s := hashedState(3, 2)
	count := func() (uses int) {
		s.EachUse(func(Use) { uses++ })
		return uses
	}
	want := count()
	s.Exchanges[0].shards[0].receipt(0).Revision ^= 1
	if got := count(); got != want || s.CheckIntact() == nil {
		t.Errorf("%d uses of %d were reported, and the state's verdict is %v", got, want, s.CheckIntact())
	}
}
