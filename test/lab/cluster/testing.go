package cluster

import "testing"

// StartTest starts a cluster that ends with the test. The test fails if a node crashes or panics, and then shows the logs.
// Its TestMain must call RunIfNode. Under -short it skips the test.
func StartTest(t testing.TB, options Options) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	c, err := Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, line := range c.Panics() {
			t.Error(line)
		}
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
