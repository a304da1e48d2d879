// Package compat tests this release against earlier ones. What they stored must open whole, a cluster must be able to run
// both at once, and their sites must keep getting receipts.
//
// testdata has an archive for each level, which a release of that level wrote under make_fixtures.py. If a test of one
// fails, a change has altered what an old command does or an old byte means: make the change depend on the level.
package compat
