package transport

import (
	"context"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// On incarnationService the caller sends nothing, and gets a notice.
const incarnationService = "ledger/history/1"

// OutsiderLimit allows for the loss of one packet, and leaves an election time to end within 3 s.
// A machine that takes longer counts as switched off. Only tests change it.
var OutsiderLimit = 2 * time.Second

// AskOutsider hands the receiver the notice of a machine that is no member, if it answers and its certificate has not been revoked.
//
// The operator may have given it a new certificate only a moment ago. It reads its file when it is asked, but has
// shown a certificate by then. So it is asked twice, and nothing of its first answer is believed.
func (t *Transport) AskOutsider(outsider roster.Address) {
	ctx, cancel := context.WithTimeout(t.ctx, OutsiderLimit)
	defer cancel()
	ask := func(greet func(context.Context, net.Conn, string, string) (net.Conn, error)) ([]byte, error) {
		raw, err := t.network.Reach(ctx, outsider.Name, outsider.Peer)
		if err != nil {
			return nil, err
		}
		c, err := greet(ctx, raw, outsider.Name, incarnationService)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		defer context.AfterFunc(ctx, func() { _ = c.Close() })()
		return readFrameUpTo(c, nil, maxRetiredBytes)
	}
	if _, err := ask(t.network.GreetRetired); err != nil {
		return
	}
	var m replica.Message
	if frame, err := ask(t.network.Greet); err == nil && m.UnmarshalBinary(frame) == nil && m.Report != nil && m.Report.Notice {
		t.receiver.Receive(outsider, m)
	}
}

func (t *Transport) giveNotice(c net.Conn, shutOut bool) {
	t.network.RereadCertificate()
	if m, running := t.receiver.Notice(shutOut); running {
		_ = c.SetWriteDeadline(time.Now().Add(retiredFor))
		_, _ = c.Write(appendFrame(nil, m)) // to the caller a failure is a machine that is switched off
	}
}
