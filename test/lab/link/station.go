package link

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
)

// State is what a Station's link is doing.
type State string

const (
	Up State = "up"
	// Down cuts connections and resets new ones.
	Down State = "down"
	// Silent drops everything, and tells nobody.
	Silent State = "silent"
)

// A Station offers one link to other processes, on loopback ports.
type Station struct {
	*Link
	// Addresses are URLs that lead over the link to those that the station was opened with, in the same order.
	Addresses []string
	// ProxyURL is an HTTPS proxy that leads over the link to anywhere.
	ProxyURL string

	listeners []net.Listener
	quiet     atomic.Bool

	mu        sync.Mutex
	state     State
	endOutage func()
}

// OpenStation starts a link that is up, in front of some https:// addresses.
func OpenStation(spec Spec, seed uint64, addresses []string) (_ *Station, err error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	s := &Station{Link: New(spec, seed), state: Up, endOutage: func() {}}
	s.Link.Silent = func(Direction) bool { return s.quiet.Load() }
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	for _, address := range addresses {
		u, err := url.Parse(address)
		if err != nil || u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not an https:// address", address)
		}
		to := net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443"))
		port, err := s.serve(func(listener net.Listener) { s.Forward(listener, to) })
		if err != nil {
			return nil, err
		}
		s.Addresses = append(s.Addresses, "https://"+port)
	}
	port, err := s.serve(s.Proxy)
	s.ProxyURL = "http://" + port
	return s, err
}

func (s *Station) serve(serve func(net.Listener)) (addr string, err error) {
	listener, err := listenLoopback()
	if err != nil {
		return "", fmt.Errorf("opening a link's port: %w", err)
	}
	s.listeners = append(s.listeners, listener)
	go serve(listener)
	return listener.Addr().String(), nil
}

// Set switches the link.
func (s *Station) Set(state State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The new state takes hold before the old lets go, so that nothing slips through between them.
	endOld := s.endOutage
	s.state, s.endOutage = state, func() {}
	if state == Down {
		s.endOutage = s.Outage()
	}
	s.quiet.Store(state == Silent)
	endOld()
}

// State is what Set last set.
func (s *Station) State() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// Close closes the ports and cuts every connection.
func (s *Station) Close() {
	for _, listener := range s.listeners {
		listener.Close()
	}
	s.Set(Down)
}
