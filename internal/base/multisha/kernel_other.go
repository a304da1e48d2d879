//go:build !amd64

package multisha

const hasLanes = false

func compress(*state, *[Lanes][]byte) { panic("this processor has no lanes for SHA-256") }
