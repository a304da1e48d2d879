package cluster

import "context"

// TB is the part of testing.TB that StartTest uses. Naming it here keeps package testing out of the binary.
type TB interface {
	Cleanup(func())
	Context() context.Context
	Errorf(format string, args ...any)
	Failed() bool
	Fatal(args ...any)
	Helper()
	Logf(format string, args ...any)
}

// StartTest starts a cluster that ends with the test. The test fails if a node crashes, and then shows the logs.
// Its TestMain must call RunIfNode.
func StartTest(t TB, options Options) *Cluster {
	t.Helper()
	c, err := Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, n := range c.all() {
				t.Logf("the log of %s ends:\n%s", n.address.Name, n.logEnd())
			}
		}
		if err := c.Close(); err != nil {
			t.Errorf("closing the cluster: %v", err)
		}
		for _, crash := range c.Crashes() {
			t.Errorf("%s", crash.Detail)
		}
	})
	return c
}
