package transport

import (
	"bufio"
	"io"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// maxRetiredBytes is as much as a retired machine may send up to the end of its first report.
const maxRetiredBytes = 256 << 10

// retiredFor is how long a retired machine's connection lasts. The next is judged anew, since the machine may have a new
// certificate by then, or an override may have given its retirement up.
const retiredFor = 2 * time.Second

// correctRetired serves a machine that has been removed or replaced. It must learn of that, or it would take itself
// for a member that is cut off, and accept an override. The answer goes back on its own connection, because any
// address that it gives may be a member's.
func (t *Transport) correctRetired(lane string, c net.Conn) {
	defer time.AfterFunc(retiredFor, func() { _ = c.Close() }).Stop()
	r := &pulsingReader{conn: c}
	if lane == controlLane {
		report, ok := firstReport(r)
		if !ok {
			return
		}
		if m, needed := t.receiver.Correction(report); needed {
			_, _ = c.Write(appendFrame([]byte{correction}, m)) // it calls again if this is lost
		}
	}
	_, _ = io.Copy(io.Discard, r)
}

// firstReport passes over the caller's address, and over any messages that are no reports.
func firstReport(r io.Reader) (m replica.Message, ok bool) {
	r = io.LimitReader(r, maxRetiredBytes)
	if _, err := readFrameUpTo(r, nil, maxRetiredBytes); err != nil {
		return m, false
	}
	for m.Report == nil {
		frame, err := readFrameUpTo(r, nil, maxRetiredBytes)
		if err != nil || len(frame) > 0 && m.UnmarshalBinary(frame) != nil {
			return m, false
		}
	}
	return m, true
}

// awaitCorrection reads a link's pulses until the other end falls silent, or answers with a correction.
func (t *Transport) awaitCorrection(from route, c net.Conn) {
	r := bufio.NewReaderSize(c, 64)
	for kind := byte(pulse); kind != correction; {
		err := c.SetReadDeadline(time.Now().Add(silenceTimeout))
		if err == nil {
			kind, err = r.ReadByte()
		}
		if err != nil {
			return
		}
	}
	if from.lane == noticeLane {
		return
	}
	var m replica.Message
	if frame, err := readFrame(r, nil); err == nil && m.UnmarshalBinary(frame) == nil && t.receiver != nil {
		t.receiver.Receive(from.Address, m)
	}
}
