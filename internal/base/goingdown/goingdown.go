// Package goingdown listens for an init system's word that the machine is stopping, from the start of the process.
//
// Go drops that signal until somebody asks for it, and the other packages take milliseconds to initialize.
// This one imports next to nothing, so that it comes before them. The runtime's own start takes 2 ms more. To cover those,
// the Makefile links the program to begin at goingdown.entry, which blocks the signal. The kernel then keeps it until it is asked for.
package goingdown

import (
	"context"
	"os/signal"
	"syscall"
)

// Signal says that the machine, and not only the node, is stopping.
const Signal = syscall.SIGUSR2

var announced, _ = signal.NotifyContext(context.Background(), Signal)

// Repeat sends this process the Signal once more, if or when it has had one. It is for a caller that has only now begun to listen.
func Repeat() {
	context.AfterFunc(announced, func() { _ = syscall.Kill(syscall.Getpid(), Signal) }) // a process may always signal itself
}
