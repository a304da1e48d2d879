//go:build !amd64

package multisha

func lanesFor(int) int { return 1 }

func compress(*state, *[Lanes][]byte, int) { panic("this processor has no lanes") }
