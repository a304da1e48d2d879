package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

const labProgram = "logitx-lab"

// labCommand replaces this process with a subcommand of logitx-lab, which inherits its streams and its signals.
func labCommand(name, short string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: short, DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, args []string) error {
			program, err := findLab()
			if err != nil {
				return fmt.Errorf("%s needs %s, beside logitx or on the PATH\nNext: run \"make build\"", name, labProgram)
			}
			return syscall.Exec(program, append([]string{program, name}, args...), os.Environ())
		},
	}
}

func findLab() (string, error) {
	if self, err := os.Executable(); err == nil {
		if program, err := exec.LookPath(filepath.Join(filepath.Dir(self), labProgram)); err == nil {
			return program, nil
		}
	}
	return exec.LookPath(labProgram)
}
