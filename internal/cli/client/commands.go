package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lanternway/logitx/internal/wire"
)

// insistAfter is how many tries of a command are overtaken before it sends wire.InsistHeader. That can hold up
// other commands for some seconds, so it is kept for a command that is being starved.
const insistAfter = 3

// orderKey is where a try's context has its wire.AfterHeader and wire.InsistHeader.
type orderKey struct{}

// commandAt is callAt for an administrator's command. It names the latest point that it has seen, and sends the
// command again whenever another has overtaken it. Once ctx has ended, the command can so undo no later one.
func (c *Client) commandAt(ctx context.Context, node int, method, path string, in any) ([]byte, error) {
	after, err := getAt[wire.CommandPoint](ctx, c, node, "/v1/admin/point")
	if err != nil {
		return nil, err
	}
	return c.commandAfter(ctx, after, node, method, path, in)
}

// commandAfter may be given the zero point by a caller that cannot ask for one. The first refusal then tells it.
func (c *Client) commandAfter(ctx context.Context, after wire.CommandPoint, node int, method, path string, in any) ([]byte, error) {
	order := http.Header{}
	ctx = context.WithValue(ctx, orderKey{}, order)
	for tries := 1; ; tries++ {
		order.Set(wire.AfterHeader, after.String())
		answer, err := c.callAt(ctx, node, method, path, in)
		if err == nil {
			c.unsaved.noteAnswer()
		}
		if !wire.IsRefusal(err, wire.Overtaken) {
			return answer, err
		}
		numbers := wire.AsRefusal(err).Numbers
		after = wire.CommandPoint{Incarnation: uint32(numbers["history"]), Commands: numbers["commands"]}
		if tries >= insistAfter {
			order.Set(wire.InsistHeader, fmt.Sprint(numbers["clock_ms"]))
		}
	}
}
