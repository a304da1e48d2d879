package cluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// virtualSyncTime is what a sync takes in virtual time before any fault adds to it, as on a fair SSD.
const virtualSyncTime = time.Millisecond

func (s *switches) giveSyncsTheirTime() {
	for i := range s.trouble {
		s.trouble[i].SyncDelayNanos.Store(int64(virtualSyncTime))
	}
}

// A virtualProcess takes the signals that a real node does.
type virtualProcess struct {
	*virtual.Process
	log       *os.File
	goingDown atomic.Bool
	// stop is closed to make the node stop by itself.
	stop     chan struct{}
	stopping sync.Once
}

func startVirtual(n *node, l launch) (process, error) {
	log, err := os.OpenFile(n.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	l.Trouble = true // which gives syncs their time
	p := &virtualProcess{log: log, stop: make(chan struct{})}
	p.Process = virtual.Start(func() (exitCode int) {
		virtual.CloseAtExit(log)
		if err := p.run(l, n.cluster.switches); err != nil {
			fmt.Fprintln(log, "logitx:", err)
			return 1
		}
		return 0
	})
	return p, nil
}

func (p *virtualProcess) run(l launch, s *switches) error {
	cfg, err := config.Load(l.ConfigFile)
	if err != nil {
		return err
	}
	// What follows from the end of ctx must belong to this process, so one of its own goroutines ends it.
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-p.stop
		cancel()
	}()
	env := l.env(cfg, s, p.log)
	env.FS = unlockedAtExit{env.FS}
	env.MachineGoingDown = p.goingDown.Load
	return server.Run(ctx, cfg, env)
}

func (p *virtualProcess) Signal(signal os.Signal) error {
	switch signal {
	case syscall.SIGKILL:
		p.Kill()
	case syscall.SIGSTOP:
		p.Pause()
	case syscall.SIGCONT:
		p.Resume()
	case syscall.SIGUSR1:
		printStacks(p.log)
	case server.GoingDownSignal:
		p.goingDown.Store(true)
		fallthrough
	case syscall.SIGTERM:
		p.stopping.Do(func() { close(p.stop) })
	default:
		return fmt.Errorf("a node in virtual time takes no %v", signal)
	}
	return nil
}

func (p *virtualProcess) done() <-chan struct{} { return p.Done }
func (p *virtualProcess) Failed() bool          { return hasEnded(p) && p.ExitCode() > 0 }
func (p *virtualProcess) usage() Usage          { return Usage{} }

func (p *virtualProcess) exitError() error {
	if code := p.ExitCode(); code != 0 {
		return fmt.Errorf("exit status %d", code)
	}
	return nil
}

// unlockedAtExit is a file system whose locks end with the virtual process that has taken them.
type unlockedAtExit struct{ vfs.FS }

func (u unlockedAtExit) Unwrap() vfs.FS { return u.FS }

func (u unlockedAtExit) Lock(name string) (io.Closer, error) {
	lock, err := u.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	return heldLock{lock, virtual.CloseAtExit(lock)}, nil
}

type heldLock struct {
	io.Closer
	forget func()
}

func (l heldLock) Close() error {
	l.forget()
	return l.Closer.Close()
}
