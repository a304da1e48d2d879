package diskwatch

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is how long a caller waits for its line before it takes the log to be stuck.
	logWriteTimeout = 250 * time.Millisecond
	// maxQueuedLines are kept while the log is stuck. Later ones are dropped.
	maxQueuedLines = 4096
)

// LogWriter keeps a log that has hung from hanging the node, as it would if it were a file on a frozen disk: some
// lines are logged under locks that status needs. While the log works, Write returns only once the line is written,
// so that the last words of a process which exits are not lost.
type LogWriter struct {
	lines chan line
	stuck atomic.Bool
}

type line struct {
	text    []byte
	written chan struct{}
}

// NewLogWriter returns a writer to log, for the life of the process.
func NewLogWriter(log io.Writer) *LogWriter {
	w := &LogWriter{lines: make(chan line, maxQueuedLines)}
	go func() {
		for l := range w.lines {
			_, _ = log.Write(l.text) // there is nowhere to report a failure
			w.stuck.Store(false)
			close(l.written)
		}
	}()
	return w
}

// Write never fails.
func (w *LogWriter) Write(text []byte) (int, error) {
	l := line{text: bytes.Clone(text), written: make(chan struct{})}
	wasStuck := w.stuck.Load()
	select {
	case w.lines <- l:
	default:
		return len(text), nil
	}
	if !wasStuck {
		select {
		case <-l.written:
		case <-time.After(logWriteTimeout):
			w.stuck.Store(true)
		}
	}
	return len(text), nil
}
