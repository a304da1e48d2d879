// Package poller lets a busy node wake once for many callers, instead of once for each packet.
//
// Go's own poller wakes a thread whenever a packet arrives. With hundreds of sites that each send an upload every few
// tens of milliseconds, a thread then wakes for some microseconds of work and goes back to sleep, and the waking costs more
// than the work. An upload waits for its batch anyway, and a read for a barrier that it can share with others.
//
// So the callers' sockets are kept out of Go's poller. While many of them are active, they are looked at only every few
// milliseconds. On a quiet node nothing waits. Outside Linux the sockets are left as they are.
package poller
