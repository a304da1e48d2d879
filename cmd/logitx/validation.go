package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/npy"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// readValidationLabels reads the labels of an exchange with these settings from a .npy file.
func readValidationLabels(path string, x wire.Settings) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decode := npy.Labels
	if x.SingleLabel && npy.IsVector(file) {
		decode = npy.ClassNumbers
	}
	labels, err := decode(file, len(x.Classes))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return labels, nil
}

const validationLabelsHelp = "a .npy `FILE` of 0s and 1s, items by classes, on which models are scored; for a single-label exchange it may have each item's class number instead"

// warnOfRareClasses tells the operator of the classes in which the set is too small to calibrate a model.
func warnOfRareClasses(cmd *cobra.Command, classes []string, labels []byte) {
	items := len(labels) / len(classes)
	for class, name := range classes {
		positives := 0
		for _, label := range labels[class*items:][:items] {
			positives += int(label)
		}
		if items > 0 && min(positives, items-positives) < scoring.FewestCases {
			cmd.PrintErrf("logitx: warning: the validation set has %d positive and %d negative cases of %s; a model is only shifted in a class with fewer than %d of either, and not calibrated at all in one with none\n",
				positives, items-positives, name, scoring.FewestCases)
		}
	}
}

func exchangeReplaceValidationCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "replace-validation NAME --set SET --validation-labels FILE", Args: console.Arguments(1),
		Short: "Replace an exchange's validation set, or give it its first",
		Long: `Replace an exchange's validation set, or give it its first. Do it if the labels may have leaked, and give the
sites the new items and the set's name beforehand. Repeating the same command is harmless.

Published versions do not change. Each site keeps its calibration and its present weights until it is scored on the
new set, or for at most the staleness bound. Predictions of the old set are refused, and that site's uploads still count.`,
		Example: "  logitx exchange replace-validation xray --set 2027-spring --validation-labels spring.npy",
	}
	name := requiredFlag(cmd, "set", "a new `NAME`, by which the sites say that they have predicted this set's items")
	path := requiredFlag(cmd, "validation-labels", validationLabelsHelp)
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		x, err := c.Exchange(ctx, args[0])
		if err != nil {
			return err
		}
		labels, err := readValidationLabels(*path, x.Settings)
		if err != nil {
			return err
		}
		x, err = c.ReplaceValidationSet(ctx, x.Name, wire.ValidationSet{Name: *name, Labels: labels})
		if err != nil {
			return err
		}
		warnOfRareClasses(cmd, x.Classes, labels)
		return printExchange(cmd.OutOrStdout(), x, *asJSON)
	})
}
