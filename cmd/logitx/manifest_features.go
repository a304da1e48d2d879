package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"
)

const agentName = "logitx-site"

// featureFlags say which backbone's features "manifest pack" publishes.
type featureFlags struct{ backbone, settings, agent string }

func newFeatureFlags(cmd *cobra.Command) *featureFlags {
	var features featureFlags
	f := cmd.Flags()
	// In one trial the features were a fourteenth of the images' size. They are off because only the operator knows which
	// backbone the clinics have. Turn them on if most have the same. See journal/published-features.md.
	f.StringVar(&features.backbone, "features", "", "also publish what the backbone in this ONNX `FILE` gives for each item")
	f.StringVar(&features.settings, "site-settings", "", "with --features, prepare the items as this site.toml `FILE` says, and not as the backbone states")
	f.StringVar(&features.agent, "agent", "", "with --features, the `PROGRAM` "+agentName+", if it is not on the PATH")
	return &features
}

func (features *featureFlags) check() (err error) {
	switch {
	case features.backbone == "" && (features.settings != "" || features.agent != ""):
		return errors.New("--site-settings and --agent go with --features")
	case features.backbone != "" && features.agent == "":
		features.agent, err = findAgent()
	}
	return err
}

// compute has the site agent run the backbone, so that the items are read by the very code that reads a clinic's cases.
func (features *featureFlags) compute(cmd *cobra.Command, root string) error {
	args := []string{"features", "--backbone=" + features.backbone}
	if features.settings != "" {
		args = append(args, "--settings="+features.settings)
	}
	agent := exec.CommandContext(cmd.Context(), features.agent, append(args, "--", root)...)
	agent.Stdout, agent.Stderr = cmd.ErrOrStderr(), cmd.ErrOrStderr()
	if err := agent.Run(); err != nil {
		return fmt.Errorf("%s has not computed the features: %w", features.agent, err)
	}
	return nil
}

// findAgent prefers the one that "make build" has put beside this program, since that is of the same release.
func findAgent() (string, error) {
	if own, err := os.Executable(); err == nil {
		if agent, err := exec.LookPath(filepath.Join(filepath.Dir(own), "..", ".venv", "bin", agentName)); err == nil {
			return agent, nil
		}
	}
	agent, err := exec.LookPath(agentName)
	if err != nil {
		return "", errors.New("--features needs the site agent, " + agentName + ", to run the backbone\n" +
			"Next: install it here as a clinic does, and put it on the PATH or name it with --agent")
	}
	return agent, nil
}
