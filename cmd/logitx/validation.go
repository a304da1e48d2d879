package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/labels"
	"github.com/lanternway/logitx/internal/cli/manifest"
	"github.com/lanternway/logitx/internal/cli/npy"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// validationFlags say where the labels of a validation set are.
type validationFlags struct {
	file, manifest string
	groupBy        []string
	// groups are those that have been read from a table.
	groups []wire.Grouping
	// joined is the list of items in whose order a table's labels have been read.
	joined *wire.ValidationManifest
	// wasInUse says that a restore has undone the set. Its sites' models wait for these labels, so it is too late to refuse them.
	wasInUse bool
}

func newValidationFlags(cmd *cobra.Command) *validationFlags {
	var v validationFlags
	cmd.Flags().StringVar(&v.file, "validation-labels", "", "the `FILE` of labels on which models are scored: a CSV table with a column \"file\" and one for each class, "+
		"or a .npy array of 0s and 1s, items by classes, in the order in which sites predict them (for a single-label exchange, also a vector of class numbers)")
	cmd.Flags().StringVar(&v.manifest, "manifest", "", "the `FOLDER` whose manifest lists the files that a table of --validation-labels names")
	cmd.Flags().StringSliceVar(&v.groupBy, "groups", nil, "further `COLUMNS` of that table, by which \"exchange quality\" divides its figures, such as sex,unit; "+
		"age:18:65 divides a column of numbers at 18 and 65")
	return &v
}

// read gives the labels of a set, for an exchange with these settings.
func (v *validationFlags) read(cmd *cobra.Command, set string, x wire.Settings) ([]byte, error) {
	if err := manifest.CheckOutside(v.file); err != nil {
		return nil, err
	}
	if v.manifest != "" {
		return v.readTable(cmd, set, x)
	}
	labels, err := readArray(v.file, x)
	if err == nil && len(v.groupBy) > 0 {
		return nil, fmt.Errorf("%s is an array, which has no columns for --groups\nNext: give the labels and the groups in one table, with --manifest", v.file)
	}
	if err != nil || v.wasInUse {
		return labels, err
	}
	return labels, manifest.CheckOrder(x.Classes, labels)
}

func readArray(name string, x wire.Settings) ([]byte, error) {
	file, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	if !npy.Is(file) {
		return nil, fmt.Errorf("%s is not a .npy file, and a table is joined by the names of the files\nNext: add --manifest with the folder of the items", name)
	}
	decode := npy.Labels
	if x.SingleLabel && npy.IsVector(file) {
		decode = npy.ClassNumbers
	}
	labels, err := decode(file, len(x.Classes))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return labels, nil
}

// readFor also takes the labels of a set that a restore has undone, which may be from before classes were appended.
func (v *validationFlags) readFor(cmd *cobra.Command, set string, x wire.Exchange) ([]byte, error) {
	v.wasInUse = set == x.AwaitedValidationSet
	labels, err := v.read(cmd, set, x.Settings)
	if err == nil || x.AwaitedValidationSet == "" {
		return labels, err
	}
	for _, count := range slices.Backward(x.ClassCounts) {
		earlier := x.Settings
		earlier.Classes = x.Classes[:count]
		if labels, err := v.read(cmd, set, earlier); err == nil {
			return wire.Padded(labels, len(labels)/int(count)*len(x.Classes), wire.NotLabelled), nil
		}
	}
	return nil, err
}

func (v *validationFlags) readTable(cmd *cobra.Command, set string, x wire.Settings) ([]byte, error) {
	if strings.EqualFold(filepath.Ext(v.file), ".npy") {
		return nil, fmt.Errorf("%s is an array, which has no names to join with the manifest\nNext: give a table, or leave out --manifest if the rows are in the manifest's order", v.file)
	}
	files, digest, err := manifest.ValidationItems(v.manifest, set)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no manifest of the validation set %s\nNext: write one with \"logitx manifest build --validation\" or \"logitx manifest add-validation\"", v.manifest, set)
	} else if err != nil {
		return nil, err
	}
	groupBy, err := labels.ParseGroupBy(v.groupBy)
	if err != nil {
		return nil, err
	}
	table, err := labels.Set{Classes: x.Classes, SingleLabel: x.SingleLabel, Files: files}.ReadAll(v.file, groupBy...)
	if err != nil {
		return nil, err
	}
	all := table.Labels
	if err := manifest.CheckUnlabelled(v.manifest, set, x.Classes, all); err != nil && !v.wasInUse {
		return nil, err
	}
	warnOfIgnoredColumns(cmd, table.Ignored, x.Name)
	if len(table.Ignored) > 0 && len(groupBy) == 0 {
		cmd.PrintErrln("logitx: to see the results by such a column, repeat this command with --groups and its heading")
	}
	for _, g := range table.Groups {
		cmd.PrintErrf("logitx: %s\n", labels.DescribeGroups(g))
	}
	v.groups = table.Groups
	if blanks := bytes.Count(all, []byte{wire.NotLabelled}); blanks > 0 {
		cmd.PrintErrf("logitx: %d of the %d labels are blank or have no row, and no model is scored on those\n", blanks, len(all))
	}
	v.joined = &wire.ValidationManifest{Set: set, Digest: digest}
	return all, nil
}

// checkItemsOfArray gives the items of a set whose labels came as an array the checks that a table's get.
// The cluster gives no labels back, so without that array it can look only for the names of the classes.
func checkItemsOfArray(cmd *cobra.Command, root, array string, v manifest.Validation, x wire.Exchange) error {
	switch {
	case array == "" && (v.Items == 0 || v.Digest == x.ValidationManifest):
		return nil
	case array == "":
		if err := manifest.CheckUnlabelled(root, v.Set, x.Classes, nil); err != nil {
			return err
		}
		cmd.PrintErrln("logitx: to check that no path, tag or note of the validation items gives their labels away, repeat this with --validation-labels and the array")
		return nil
	}
	if err := manifest.CheckOutside(array); err != nil {
		return err
	}
	labels, err := readArray(array, x.Settings)
	if err != nil {
		return err
	}
	if items := len(labels) / len(x.Classes); items != v.Items {
		return fmt.Errorf("%s has labels for %d items, and the manifest lists %d in the exchange's validation set", array, items, v.Items)
	}
	return manifest.CheckUnlabelled(root, v.Set, x.Classes, labels)
}

// pin ties the labels that an exchange has just taken to their items, so that no later list can take their place.
func (v *validationFlags) pin(ctx context.Context, c *client.Client, x wire.Exchange) (wire.Exchange, error) {
	if v.joined == nil {
		return x, nil
	}
	return c.ChangeExchange(ctx, x.Name, wire.ExchangeChange{ValidationManifest: v.joined})
}

func warnOfIgnoredColumns(cmd *cobra.Command, headings []string, exchange string) {
	if len(headings) > 0 {
		cmd.PrintErrf("logitx: warning: the columns %q are no classes of %s, and were not read\n", headings, exchange)
	}
}

// warnOfRareClasses tells the operator of the classes in which the set is too small to calibrate a model.
func warnOfRareClasses(cmd *cobra.Command, classes []string, labels []byte) {
	items := len(labels) / len(classes)
	for class, name := range classes {
		row := labels[class*items:][:items]
		positives, negatives := bytes.Count(row, []byte{1}), bytes.Count(row, []byte{0})
		if items > 0 && min(positives, negatives) < scoring.FewestCases {
			cmd.PrintErrf("logitx: warning: the validation set has %d positive and %d negative cases of %s; a model is only shifted in a class with fewer than %d of either\n",
				positives, negatives, name, scoring.FewestCases)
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
new set, or for at most the staleness bound. Predictions of the old set are refused, and that site's uploads still count.

To add or correct the groups of the present set, give it again under its own name, with --groups. Nothing else changes.`,
		Example: "  logitx exchange replace-validation xray --set 2027-spring --validation-labels spring.csv --manifest reference",
	}
	name := requiredFlag(cmd, "set", "a new `NAME`, by which the sites say that they have predicted this set's items")
	validation := newValidationFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("validation-labels"))
	asJSON := jsonFlag(cmd)
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		x, err := c.Exchange(ctx, args[0])
		if err != nil {
			return err
		}
		labels, err := validation.readFor(cmd, *name, x)
		if err != nil {
			return err
		}
		x, err = c.ReplaceValidationSet(ctx, x.Name, wire.ValidationSet{Name: *name, Labels: labels, Classes: uint32(len(x.Classes)), Groups: validation.groups})
		if err != nil {
			return err
		}
		if x, err = validation.pin(ctx, c, x); err != nil {
			return err
		}
		warnOfRareClasses(cmd, x.Classes, labels)
		return printExchange(cmd.OutOrStdout(), x, *asJSON)
	})
}
