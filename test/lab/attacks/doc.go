// Package attacks measures how good the consensus is, and what mistakes and lies cost it. It has only tests, which put
// packages scoring and blend together in memory as a node would.
//
// The ordinary tests use synthetic models. The figures in journal/consensus-rule.md come from real ones:
//
//	go test ./test/lab/attacks -run Real -v -predictions FILE.npz
//
// The file has the arrays logits (models x items x classes, float16) and labels (items x classes, uint8).
package attacks
