package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/doctor"
)

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "doctor [--credentials FILE]", Short: "Say whether the name, proxy, TLS, token or link is what fails", Args: console.Arguments(0),
		Long: `Walk the way from this machine to each node, and say which step fails and what to do about it.
It takes anyone's credentials, changes nothing in the cluster, and prints no secret. The exit status is 1 if no node can be used.`,
	}
	load, asJSON := credentialsFlag(cmd), cmd.Flags().Bool("json", false, "print JSON")
	timeout := cmd.Flags().Duration("timeout", 20*time.Second, "how long to wait for each step")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		credentials, err := load()
		if err != nil {
			return err
		}
		reports, err := doctor.Examine(cmd.Context(), credentials, doctor.Options{
			Proxy: http.ProxyFromEnvironment, Timeout: *timeout, Revoked: client.LearnRevoked(cmd.Context(), credentialsFile(cmd), credentials),
		})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(reports, doctor.Report.OK) {
			err = errors.New("no node can be used from here")
		}
		if *asJSON {
			return errors.Join(console.PrintJSON(cmd.OutOrStdout(), map[string]any{"nodes": reports}), err)
		}
		printReports(cmd.OutOrStdout(), reports)
		return err
	}
	return cmd
}

func printReports(w io.Writer, reports []doctor.Report) {
	usable := 0
	for _, r := range reports {
		fmt.Fprintln(w, r.Address)
		for _, f := range r.Findings {
			verdict := "FAILS"
			if f.OK {
				verdict = "ok"
			}
			fmt.Fprintf(w, "  %-5s  %-10s  %s\n", verdict, f.Step, f.Says)
			if f.Next != "" {
				fmt.Fprintf(w, "%21sNext: %s\n", "", f.Next)
			}
		}
		if r.OK() {
			usable++
		}
	}
	fmt.Fprintf(w, "%d of %d nodes can be used from here; one is enough.\n", usable, len(reports))
}
