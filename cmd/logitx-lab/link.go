package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/test/lab/link"
)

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
