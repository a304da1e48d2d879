package sched

import "iter"

// Pull is iter.Pull on an ordinary goroutine. A Permit locks and unlocks its thread,
// and the runtime ends the process if that happens between two switches to a coroutine.
func Pull[V any](seq iter.Seq[V]) (next func() (V, bool), stop func()) {
	values, resume := make(chan V), make(chan bool)
	var panicked any
	go func() {
		defer close(values)
		defer func() { panicked = recover() }()
		if <-resume {
			seq(func(v V) bool {
				values <- v
				return <-resume
			})
		}
	}()
	running := true
	step := func(goOn bool) (v V, ok bool) {
		if running {
			resume <- goOn
			v, running = <-values
			if !running && panicked != nil {
				panic(panicked)
			}
		}
		return v, running
	}
	stop = func() {
		for running {
			step(false)
		}
	}
	return func() (V, bool) { return step(true) }, stop
}
