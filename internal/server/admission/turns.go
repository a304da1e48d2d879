package admission

import (
	"context"
	"sync"
	"time"
)

const (
	// TokenTurns is how many requests of one token a node serves at once. A student in Python asks for eight.
	TokenTurns = 64
	// A request that has sent nothing for lapseAfter takes little of the node or of its link, and its connection may be dead.
	lapseAfter = time.Second
	// longestWait is for a request's first turn. An answer that has begun is never given up.
	longestWait = 2 * time.Second
	// deliveryPoll is how often a token's sockets are asked whether their answers have arrived, while its requests wait.
	deliveryPoll = 5 * time.Millisecond
)

// Turns bounds a token's share of a node's requests and of its link, however many connections the token opens.
// Its further requests wait for its own earlier ones. No rate is set.
type Turns struct {
	// byHolder has the *tokenTurns of each token. Enrolment bounds it.
	byHolder sync.Map
}

// A Socket is a request's connection.
type Socket interface {
	// HasDelivered says whether the caller has acknowledged all that was written.
	HasDelivered() bool
}

// tokenTurns are those of one token. A small answer fits in its socket's buffer, so its request ends before the link has carried it.
// Its turn lasts until then all the same. The sockets are asked only once the turns have run out, so most tokens never pay for that.
type tokenTurns struct {
	// taken has an element for each turn that is held, by a request or by an answer that is on its way.
	taken chan struct{}

	mu sync.Mutex
	// sending has the lapse of each turn whose request has ended.
	sending map[Socket]*time.Timer
	// waiting counts the requests that wait for a turn. While there are any, one timer polls the sockets.
	waiting   int
	isPolling bool
}

// A Turn belongs to one request. The zero Turn never waits.
type Turn struct {
	of     *tokenTurns
	socket Socket
	// lapse is running while the turn is held.
	lapse *time.Timer
	begun bool
}

// For returns a turn that Hold must be called for. The socket may be nil, and the turn then ends with its request.
func (t *Turns) For(holder Holder, socket Socket) Turn {
	found, ok := t.byHolder.Load(holder)
	if !ok {
		found, _ = t.byHolder.LoadOrStore(holder, &tokenTurns{taken: make(chan struct{}, TokenTurns), sending: map[Socket]*time.Timer{}})
	}
	turns := found.(*tokenTurns)
	turns.mu.Lock()
	defer turns.mu.Unlock()
	// A connection never holds two turns. One that asks again before its last answer has arrived keeps its turn, so it can free none for another.
	if lapse, isSending := turns.sending[socket]; isSending && (turns.waiting == 0 || !socket.HasDelivered()) {
		lapse.Stop()
		delete(turns.sending, socket)
		return Turn{of: turns, socket: socket, lapse: time.AfterFunc(lapseAfter, func() { <-turns.taken }), begun: true}
	}
	turns.endSending(socket)
	if len(turns.taken) == TokenTurns && !turns.isPolling {
		turns.endDelivered()
	}
	return Turn{of: turns, socket: socket}
}

// endSending and endDelivered need the lock.
func (t *tokenTurns) endSending(socket Socket) {
	if lapse, isSending := t.sending[socket]; isSending {
		lapse.Stop()
		delete(t.sending, socket)
		<-t.taken
	}
}

func (t *tokenTurns) endDelivered() {
	for socket := range t.sending {
		if socket.HasDelivered() {
			t.endSending(socket)
		}
	}
}

func (t *tokenTurns) addWaiting(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting += n
	if t.waiting > 0 && !t.isPolling {
		t.isPolling = true
		time.AfterFunc(deliveryPoll, t.poll)
	}
}

func (t *tokenTurns) poll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endDelivered()
	t.isPolling = t.waiting > 0
	if t.isPolling {
		time.AfterFunc(deliveryPoll, t.poll)
	}
}

// Hold keeps the turn for another while. If it is not held, Hold waits for it, until ctx ends.
// Nothing waits once the context that serving gives has ended, since a node that cannot serve must say so promptly.
func (t *Turn) Hold(ctx context.Context, serving func() context.Context) error {
	if t.of == nil {
		return nil
	}
	if t.lapse != nil && t.lapse.Stop() {
		t.lapse.Reset(lapseAfter)
		return nil
	}
	defer func() { t.begun = true }()
	taken := t.of.taken
	select {
	case taken <- struct{}{}:
	default:
		t.of.addWaiting(1)
		defer t.of.addWaiting(-1)
		var tooLong <-chan time.Time
		if !t.begun {
			tooLong = time.After(longestWait)
		}
		select {
		case taken <- struct{}{}:
		case <-tooLong:
			return context.DeadlineExceeded
		case <-serving().Done():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.lapse = time.AfterFunc(lapseAfter, func() { <-taken })
	return nil
}

// MustWait says whether the token's other requests have all of its turns.
func (t *Turn) MustWait() bool { return t.of != nil && t.lapse == nil && len(t.of.taken) == TokenTurns }

// End gives the turn back, if it is held: once its answer has arrived, or it has lapsed.
func (t *Turn) End() {
	if t.lapse == nil || !t.lapse.Stop() {
		return
	}
	turns, socket := t.of, t.socket
	if socket == nil {
		<-turns.taken
		return
	}
	turns.mu.Lock()
	defer turns.mu.Unlock()
	turns.sending[socket] = time.AfterFunc(lapseAfter, func() {
		turns.mu.Lock()
		defer turns.mu.Unlock()
		turns.endSending(socket)
	})
}
