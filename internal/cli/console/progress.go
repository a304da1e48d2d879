package console

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const progressEvery = 2 * time.Second

// Progress gives a function that writes a line every few seconds, and so nothing for work that is quick. Any goroutine may call it.
func Progress(w io.Writer) func(format string, args ...any) {
	var mu sync.Mutex
	shown := time.Now()
	return func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(w, format+"\n", args...)
		}
	}
}
