// Package local has what it takes to run nodes as processes of this machine.
package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"github.com/lanternway/logitx/internal/config"
)

// Addresses names n nodes node1, node2 and so on, on loopback ports that are free now. The ports are
// below those that the kernel hands to outgoing connections, so none is taken while its node is down.
func Addresses(n int) ([]config.Address, error) {
	var free []string
	for tries := 0; len(free) < 2*n; tries++ {
		address := fmt.Sprint("127.0.0.1:", 10000+rand.IntN(22000))
		if err := reserve(address); err == nil {
			free = append(free, address)
		} else if tries > 1000 {
			return nil, fmt.Errorf("finding free ports: %w", err)
		}
	}
	nodes := make([]config.Address, n)
	for i := range nodes {
		nodes[i] = config.Address{Name: fmt.Sprint("node", i+1), Public: "https://" + free[2*i], Peer: free[2*i+1]}
	}
	return nodes, nil
}

// reserve checks that a port is free, and keeps other callers on this machine from choosing it for as long as
// this process lives. The port itself cannot be held, since a node is to bind it: a name for it is held instead.
func reserve(address string) error {
	reserved, err := holdName(reservedPrefix + address)
	if err != nil {
		return err
	}
	// Only now, or the probe could occupy a port that another process is about to bind.
	if err := probe(address); err != nil {
		return errors.Join(err, syscall.Close(reserved))
	}
	return nil
}

// Keep makes an address that a child has reserved stay so for as long as this process lives, also after the child has ended.
func Keep(address string) error {
	if _, err := holdName(keptPrefix + address); !errors.Is(err, syscall.EADDRINUSE) {
		return err
	}
	return nil // it is kept already
}

// These begin the names of abstract sockets. python/lab/cluster.py has the second too.
const (
	reservedPrefix = "@logitx-port-"
	keptPrefix     = "@logitx-kept-port-"
)

func holdName(name string) (socket int, err error) {
	if socket, err = syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0); err != nil {
		return 0, err
	}
	if err = syscall.Bind(socket, &syscall.SockaddrUnix{Name: name}); err != nil {
		return 0, errors.Join(err, syscall.Close(socket))
	}
	return socket, nil
}

// probe fails if a process keeps the address, or listens on it.
func probe(address string) error {
	kept, err := holdName(keptPrefix + address)
	if err != nil {
		return err
	}
	defer syscall.Close(kept)
	l, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return l.Close()
}

// Process is a child that cannot outlive this one, however this one ends.
type Process struct {
	*os.Process
	// Done is closed once the child has ended, and Err and State then say how.
	Done  chan struct{}
	Err   error
	State *os.ProcessState
}

// Start starts cmd, with its output appended to a log file. It gets a process group of its own, so
// that Ctrl-C reaches only the parent, which can then tell the deaths that it caused from the others.
func Start(cmd *exec.Cmd, logFile string) (*Process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	p, started := &Process{Done: make(chan struct{})}, make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the thread that forked ends, so that thread must stay.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		p.Process = cmd.Process
		started <- err
		if err == nil {
			p.Err = cmd.Wait()
			p.State = cmd.ProcessState
			close(p.Done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Ended reports whether the child has ended, without waiting.
func (p *Process) Ended() bool {
	select {
	case <-p.Done:
		return true
	default:
		return false
	}
}

// Failed reports whether the child ended with an error of its own, as opposed to a signal or success.
func (p *Process) Failed() bool {
	if !p.Ended() {
		return false
	}
	exit, ok := errors.AsType[*exec.ExitError](p.Err)
	return ok && exit.Exited()
}

// Tail returns the last lines of a log file, or why it cannot.
func Tail(logFile string, lines int) string {
	text, err := os.ReadFile(logFile)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
