package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/lab/link"
	"github.com/lanternway/logitx/internal/wire"
)

// linkOrder is a line of a script.
type linkOrder struct {
	Do          string  `json:"do"`
	Name        string  `json:"name"`
	Kbit        float64 `json:"kbit"`
	RTT         string  `json:"rtt"`
	Jitter      string  `json:"jitter"`
	Loss        float64 `json:"loss"`
	Credentials string  `json:"credentials"`
	Out         string  `json:"out"`
}

type linkReport struct {
	Name          string     `json:"name,omitempty"`
	State         link.State `json:"state"`
	Addresses     []string   `json:"addresses,omitempty"`
	Proxy         string     `json:"proxy"`
	SentBytes     int64      `json:"sent_bytes"`
	ReceivedBytes int64      `json:"received_bytes"`
}

func linkCommand() *cobra.Command {
	one, script := linkOrder{Do: "add"}, false
	board := linkBoard{stations: map[string]*link.Station{}}
	cmd := &cobra.Command{
		Use:   "link",
		Short: "Put a slow, lossy link in front of any client",
		Long: `Put a slow, lossy link in front of any client.

The link listens on loopback ports, and prints a line of JSON when it is ready and another when it stops.
Give the client the credentials written to --out, or set its HTTPS_PROXY to the line's "proxy".

With --script, one process serves many links. It answers each line of JSON on stdin with one on stdout,
and stops when stdin ends:

  {"do":"add","name":"c7","kbit":256,"rtt":"600ms","jitter":"50ms","loss":0.005,"credentials":"c7.json","out":"c7-slow.json"}
  {"do":"down","name":"c7"}     cut its connections, and reset new ones
  {"do":"silent","name":"c7"}   drop everything, and tell nobody
  {"do":"up","name":"c7"}
  {"do":"stats","name":"c7"}

An answer has name, state, addresses, proxy, sent_bytes and received_bytes, or else error.`,
		Example: `  logitx link --kbit 256 --rtt 600ms --loss 0.005 --credentials clinic.json --out clinic-slow.json`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := json.NewEncoder(cmd.OutOrStdout())
			if script {
				done := make(chan error, 1)
				go func() { done <- board.follow(cmd.InOrStdin(), out) }()
				select {
				case err := <-done:
					return err
				case <-cmd.Context().Done():
					return nil
				}
			}
			report, err := board.obey(one)
			if err != nil {
				return err
			}
			out.Encode(report)
			<-cmd.Context().Done()
			report, _ = board.obey(linkOrder{Do: "down"})
			return out.Encode(report)
		},
	}
	f := cmd.Flags()
	f.Float64Var(&one.Kbit, "kbit", 0, "speed each way in kbit/s, shared by all connections (default no limit)")
	f.StringVar(&one.RTT, "rtt", "", "round trip, such as 600ms")
	f.StringVar(&one.Jitter, "jitter", "", "the most that a round trip varies, either way")
	f.Float64Var(&one.Loss, "loss", 0, "share of packets lost each way, from 0 to 1")
	f.StringVar(&one.Credentials, "credentials", "", "the client's credentials `FILE`")
	f.StringVar(&one.Out, "out", "", "write credentials that lead over the link to `FILE`")
	f.BoolVar(&script, "script", false, "take orders for many links on stdin")
	f.Uint64Var(&board.seed, "seed", 1, "seed of jitter and loss")
	for _, name := range []string{"kbit", "rtt", "jitter", "loss", "credentials", "out"} {
		cmd.MarkFlagsMutuallyExclusive("script", name)
	}
	return cmd
}

// linkBoard is the links of one process, by name.
type linkBoard struct {
	seed     uint64
	stations map[string]*link.Station
}

func (b *linkBoard) follow(in io.Reader, out *json.Encoder) error {
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		var order linkOrder
		var answer any
		decoder := json.NewDecoder(bytes.NewReader(lines.Bytes()))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&order)
		if err == nil {
			answer, err = b.obey(order)
		}
		if err != nil {
			answer = map[string]string{"error": err.Error()}
		}
		if err := out.Encode(answer); err != nil {
			return err
		}
	}
	return lines.Err()
}

func (b *linkBoard) obey(order linkOrder) (r linkReport, err error) {
	s := b.stations[order.Name]
	switch state := link.State(order.Do); {
	case order.Do == "add" && s != nil:
		return r, fmt.Errorf("there is already a link named %q", order.Name)
	case order.Do == "add":
		if s, err = openStation(order, b.seed<<32+uint64(len(b.stations))); err != nil {
			return r, err
		}
		b.stations[order.Name] = s
	case s == nil:
		return r, fmt.Errorf("there is no link named %q", order.Name)
	case state == link.Up, state == link.Down, state == link.Silent:
		s.Set(state)
	case order.Do != "stats":
		return r, fmt.Errorf("%q is not add, down, silent, up or stats", order.Do)
	}
	r = linkReport{Name: order.Name, State: s.State(), Addresses: s.Addresses, Proxy: s.ProxyURL}
	r.SentBytes, r.ReceivedBytes = s.Bytes()
	return r, nil
}

func openStation(order linkOrder, seed uint64) (*link.Station, error) {
	rtt, rttErr := time.ParseDuration(cmp.Or(order.RTT, "0"))
	jitter, jitterErr := time.ParseDuration(cmp.Or(order.Jitter, "0"))
	err := errors.Join(rttErr, jitterErr)
	if (order.Credentials == "") != (order.Out == "") {
		err = errors.New("credentials and out go together")
	}
	var credentials wire.Credentials
	if err == nil && order.Credentials != "" {
		credentials, err = config.LoadCredentials(order.Credentials)
	}
	if err != nil {
		return nil, err
	}
	spec := link.Spec{Kbit: order.Kbit, RTT: rtt, Jitter: jitter, Loss: order.Loss}
	s, err := link.OpenStation(spec, seed, credentials.Addresses)
	if err != nil || order.Out == "" {
		return s, err
	}
	credentials.Addresses = s.Addresses
	if err := config.WriteJSON(order.Out, credentials); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}
