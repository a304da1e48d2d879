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

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/link"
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
