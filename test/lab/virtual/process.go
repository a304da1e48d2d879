package virtual

import (
	"io"
	"maps"
	"sync"
	"time"
)

// goroutines is runtime.VirtualProcess, which only the patched library has.
type goroutines interface {
	Enter()
	SetStopped(bool)
}

// A Process is a goroutine, and all the goroutines and timers that descend from it. It shares the package variables
// of the others, but is paused, killed and cleaned up after as a real process is.
type Process struct {
	// Done is closed once the process has ended.
	Done chan struct{}

	goroutines goroutines

	mu       sync.Mutex
	ended    bool
	exitCode int
	open     map[io.Closer]bool
}

// Killed is the ExitCode of a process that did not end by itself.
const Killed = -1

// Start runs main as a new process, which ends when main returns its exit code, or when any of it calls os.Exit.
func Start(main func() int) *Process {
	p := &Process{Done: make(chan struct{}), open: map[io.Closer]bool{}}
	p.goroutines = patched.newGoroutines(p)
	go func() {
		p.goroutines.Enter()
		p.exit(main())
	}()
	return p
}

// Pause is SIGSTOP: none of the process's goroutines or timers runs, while the clock goes on. Its ports still take
// connections, and its connections take bytes until their buffers are full.
func (p *Process) Pause() { p.setStopped(true) }

// Resume is SIGCONT.
func (p *Process) Resume() { p.setStopped(false) }

func (p *Process) setStopped(stopped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.goroutines.SetStopped(stopped || p.ended)
}

// Kill is SIGKILL: nothing of the process runs again, not even what it has deferred. It returns once Done is closed.
func (p *Process) Kill() {
	p.end(Killed)
	<-p.Done
}

// ExitCode is known once Done is closed.
func (p *Process) ExitCode() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.exitCode
}

func (p *Process) exit(code int) {
	p.end(code)
	select {}
}

func (p *Process) end(code int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended {
		return
	}
	p.ended, p.exitCode = true, code
	p.goroutines.SetStopped(true)
	go func() {
		patched.newGoroutines(nil).Enter() // the caller may be of this very process
		time.Sleep(time.Nanosecond)        // which passes only once those that were running have come to a wait
		p.mu.Lock()
		open := maps.Clone(p.open)
		p.mu.Unlock()
		for c := range open {
			c.Close()
		}
		close(p.Done)
	}()
}

// CloseAtExit has c closed when the calling process ends, as the kernel does with sockets and locks.
// Whoever closes c earlier calls forget.
func CloseAtExit(c io.Closer) (forget func()) {
	p := patched.current()
	if p == nil {
		return func() {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open[c] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.open, c)
	}
}
