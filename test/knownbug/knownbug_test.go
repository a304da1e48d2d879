package knownbug

import "testing"

func TestAMarkedTestPassesWhileItsBodyFails(t *testing.T) {
	if Expect(t, "an example", "the symptom") {
		return
	}
	t.Fatal("the symptom")
}

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	for _, c := range []struct {
		name, output              string
		failed, mayPass, accepted bool
	}{
		{name: "the symptom", output: "--- FAIL: the symptom", failed: true, accepted: true},
		{name: "another failure", output: "--- FAIL: no port is free", failed: true},
		{name: "another failure of a rare bug", output: "--- FAIL: no port is free", failed: true, mayPass: true},
		{name: "a race beside the symptom", output: "WARNING: DATA RACE\nthe symptom", failed: true},
		{name: "no test at all", output: "PASS", mayPass: true},
		{name: "a pass", output: "--- PASS"},
		{name: "a pass of a rare bug", output: "--- PASS", mayPass: true, accepted: true},
	} {
		if complaint := objection(c.output, c.failed, "the symptom", c.mayPass); (complaint == "") != c.accepted {
			t.Errorf("%s: the objection is %q", c.name, complaint)
		}
	}
}
