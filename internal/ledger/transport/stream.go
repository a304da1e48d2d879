package transport

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/peer"
)

const (
	// streamSilence is longer than a link's, because much is lost with a stream.
	streamSilence = 4 * time.Second
	// fetchTimeout also covers the time that a peer may take to catch up before it begins its answer.
	fetchTimeout = 10 * time.Second
	copyBytes    = 256 << 10
)

// A snapshot travels as a frame with its header, and then its body up to the end of the HTTP message.
// On streamEndpoint it is the request, after a frame with the sender's address. On fetchEndpoint it is the answer.
var (
	streamEndpoint = peer.Endpoint{Path: "/v1/ledger/snapshot", AnswerTimeout: streamSilence, CallerTimeout: streamSilence}
	fetchEndpoint  = peer.Endpoint{Path: "/v1/ledger/state", AnswerTimeout: fetchTimeout, CallerTimeout: fetchTimeout}
)

// Stream sends a header and a body of any length on a connection of their own. It returns
// nil once the other end has taken all of it without an error.
func (t *Transport) Stream(to roster.Address, header []byte, body io.Reader) error {
	stream, err := t.network.Open(t.ctx, peer.Address(to), streamEndpoint)
	if err != nil {
		return err
	}
	defer context.AfterFunc(t.ctx, stream.Close)()
	answer := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, stream)
		answer <- err
		stream.Close()
	}()
	err = writeFrame(stream, []byte(t.self.Peer))
	if err == nil {
		err = writeSnapshot(stream, header, body)
	}
	if err == nil {
		stream.CloseWrite()
	} else {
		stream.Close()
	}
	// A taker may succeed without the rest of the body, so a failure to write does not decide.
	if refused := <-answer; refused != nil {
		return errors.Join(err, refused)
	}
	return nil
}

// AcceptStreams has take called for each stream. Its body ends with io.EOF only if it is whole.
func (t *Transport) AcceptStreams(take func(from roster.Address, header []byte, body io.Reader) error) {
	t.answer(streamEndpoint, func(request *peer.Request) error {
		address, err := readFrame(request, nil)
		if err != nil {
			return err
		}
		header, err := readFrame(request, nil)
		if err != nil {
			return err
		}
		result := make(chan error, 1)
		go func() { result <- take(roster.Address{Name: request.From, Peer: string(address)}, header, request) }()
		// Pulses go on while the taker is slow, so that only a broken way ends the stream.
		ticker := time.NewTicker(pulseInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				request.Pulse()
			case err := <-result:
				return err
			}
		}
	})
}

// Fetch is a stream in the other direction: it sends a request, and calls take with the header and the body that the
// peer answers. The body ends with io.EOF only if it is whole.
func (t *Transport) Fetch(from roster.Address, request []byte, take func(header []byte, body io.Reader) error) error {
	return t.network.Call(t.ctx, peer.Address(from), fetchEndpoint, request, func(answer io.Reader) error {
		header, err := readFrame(answer, nil)
		if err != nil {
			return err
		}
		return take(header, answer)
	})
}

// AcceptFetches has give called for each fetch. If it fails, the peer is told why.
func (t *Transport) AcceptFetches(give func(request []byte) (header []byte, body io.ReadCloser, err error)) {
	t.answer(fetchEndpoint, func(request *peer.Request) error {
		data, err := io.ReadAll(io.LimitReader(request, maxFrameBytes))
		if err != nil {
			return err
		}
		header, body, err := give(data)
		if err != nil {
			return err
		}
		defer body.Close()
		return writeSnapshot(request, header, body)
	})
}

// answer serves an endpoint until Close, which waits for the handlers.
func (t *Transport) answer(e peer.Endpoint, h peer.Handler) {
	t.network.Answer(t.ctx, e, func(request *peer.Request) error {
		if !t.enter() {
			return t.ctx.Err()
		}
		defer t.running.Done()
		return h(request)
	})
}

func writeSnapshot(w io.Writer, header []byte, body io.Reader) error {
	if err := writeFrame(w, header); err != nil {
		return err
	}
	_, err := io.CopyBuffer(w, body, make([]byte, copyBytes))
	return err
}
