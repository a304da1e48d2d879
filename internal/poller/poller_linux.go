package poller

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// restFor is how long a busy node leaves its sockets alone. It is the time between two batches of uploads.
	restFor = 8 * time.Millisecond
	// manySockets that are active within restFor make a node busy. Fewer would not pay for the wait.
	manySockets = 16
	// maxEvents is how many sockets one system call can report.
	maxEvents = 1024
)

const arrivals = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLPRI

// The pollers last as long as the process, as Go's own does. Only the first ever rests. The kernel holds little for
// a socket, so a rest would limit the speed of a fast stream of uploads, and of a large answer such as a backup.
var (
	readers = sync.OnceValues(func() (*poller, error) { return startPoller(arrivals, restFor) })
	streams = sync.OnceValues(func() (*poller, error) { return startPoller(arrivals, 0) })
	writers = sync.OnceValues(func() (*poller, error) { return startPoller(unix.EPOLLOUT, 0) })
)

// Listener polls the TCP connections that inner accepts. One that cannot be taken over, as for lack of descriptors, is left as it is.
func Listener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		if c, err := takeOver(tcp); err == nil {
			return c, nil
		}
	}
	return accepted, err
}

// A poller tells one side of many sockets when it may make progress.
type poller struct {
	events uint32
	// sockets is the epoll instance that has them.
	sockets int
	// alarm is a second instance, which is in Go's poller and has only the first. It goes off once each time that it is set,
	// so packets wake nobody while the poller rests, and the poller takes no thread while it waits.
	alarm syscall.RawConn

	mu    sync.Mutex
	sides map[int32]*side // by descriptor
}

func startPoller(events uint32, rest time.Duration) (*poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	alarm, err := newAlarm(sockets)
	if err != nil {
		return nil, errors.Join(err, unix.Close(sockets))
	}
	p := &poller{events: events, sockets: sockets, alarm: alarm, sides: map[int32]*side{}}
	go p.run(rest)
	return p, nil
}

func newAlarm(sockets int) (syscall.RawConn, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}),
		unix.SetNonblock(fd, true), // which has os.NewFile put it in Go's poller
	)
	file := os.NewFile(uintptr(fd), "alarm")
	// Only a file that Go polls can have a deadline.
	if err = errors.Join(err, file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file.SyscallConn()
}

func (p *poller) add(fd int, s *side) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: p.events | unix.EPOLLET, Fd: int32(fd)})
	if err == nil {
		p.sides[int32(fd)] = s
	}
	return err
}

// remove must come before the descriptor is closed, since its number may then be given to another socket.
func (p *poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) // it fails only for a socket that was never added
	delete(p.sides, int32(fd))
}

func (p *poller) run(rest time.Duration) {
	events := make([]unix.EpollEvent, maxEvents)
	// active has the sockets that have had an event since began, or enough of them.
	active := map[int32]bool{}
	var began time.Time
	for {
		count := poll(p.sockets, events)
		p.announce(events[:count])
		if time.Since(began) > rest {
			clear(active)
			began = time.Now()
		}
		for _, e := range events[:min(count, manySockets)] {
			active[e.Fd] = true
		}
		switch {
		case count == len(events):
		case rest != 0 && len(active) >= manySockets:
			time.Sleep(rest)
		default:
			p.awaitEvent(events)
		}
	}
}

// announce may be given an event of a socket that has been closed since, and so wake a newer one for nothing. That is harmless.
func (p *poller) announce(events []unix.EpollEvent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range events {
		if s := p.sides[e.Fd]; s != nil {
			s.announce(e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR|unix.EPOLLPRI) != 0)
		}
	}
}

func (p *poller) awaitEvent(scratch []unix.EpollEvent) {
	set := false
	err := p.alarm.Read(func(fd uintptr) (done bool) {
		if !set {
			set = true
			must(unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}))
		}
		return poll(int(fd), scratch) > 0
	})
	must(err)
}

// poll does not wait.
func poll(instance int, events []unix.EpollEvent) int {
	for {
		count, err := unix.EpollWait(instance, events, 0)
		if err != unix.EINTR {
			must(err)
			return count
		}
	}
}

// must is for calls that can fail only if they are used wrongly. A node that went on would hear no caller.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("polling the callers' sockets: %w", err))
	}
}
