package knownbug

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/lanternway/logitx/test/rerun"
)

func TestAMarkedTestPassesWhileItsBodyFails(t *testing.T) {
	if Expect(t, "an example", "the symptom") {
		return
	}
	t.Fatal("the symptom")
}

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	symptom := func(t *testing.T) { t.Error("some words,\nand the symptom") }
	other := func(t *testing.T) { t.Error("a lost entry") }
	subtests := func(bodies ...func(*testing.T)) func(*testing.T) {
		return func(t *testing.T) {
			for _, body := range bodies {
				t.Run("sub", func(t *testing.T) {
					t.Parallel()
					body(t)
				})
			}
		}
	}
	pass := func(*testing.T) {}
	for _, c := range []struct {
		name              string
		body              func(*testing.T)
		mayPass, accepted bool
	}{
		{name: "the symptom", body: symptom, accepted: true},
		{name: "the symptom in some subtests", body: subtests(symptom, pass, symptom), accepted: true},
		{name: "the symptom and a log", accepted: true, body: func(t *testing.T) {
			t.Log("it took 4 s")
			symptom(t)
		}},
		{name: "a skip", body: func(t *testing.T) { t.Skip("not here") }, accepted: true},
		{name: "a pass of a rare bug", body: pass, mayPass: true, accepted: true},
		{name: "a pass", body: pass},
		{name: "another failure", body: other},
		{name: "another failure of a rare bug", body: other, mayPass: true},
		{name: "another failure in another subtest", body: subtests(symptom, other)},
		{name: "a silent failure in another subtest", body: subtests(symptom, (*testing.T).Fail)},
		{name: "another failure after the symptom", body: func(t *testing.T) {
			symptom(t)
			other(t)
		}},
		{name: "another failure while cleaning up", body: func(t *testing.T) {
			t.Cleanup(func() { other(t) })
			t.Fatal("the symptom")
		}},
		{name: "the symptom only in a log", body: func(t *testing.T) {
			t.Log("the symptom")
			other(t)
		}},
		{name: "a panic after the symptom", body: func(t *testing.T) {
			symptom(t)
			panic("the symptom")
		}},
		{name: "an exit after the symptom", body: func(t *testing.T) {
			symptom(t)
			os.Exit(1)
		}},
		{name: "a race beside the symptom", body: func(t *testing.T) {
			fmt.Println("WARNING: DATA RACE")
			symptom(t)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if os.Getenv(bodyVariable) != "" {
				c.body(t)
				return
			}
			r := runBody(t, t.Name())
			if complaint := objection(r, []string{"the symptom"}, c.mayPass); (complaint == "") != c.accepted {
				t.Errorf("the objection is %q, to:\n%s", complaint, r.Output)
			}
		})
	}
	if objection(runBody(t, "TestThatIsNotThere"), []string{"the symptom"}, true) == "" {
		t.Error("a test that did not run was accepted")
	}
}

func TestMessagesOfParallelTestsKeepTheirLines(t *testing.T) {
	const output = `=== CONT  T/a
    /x.go:1: a begins
=== CONT  T/b
    /x.go:2: b begins
=== NAME  T/a
        a goes on
a line of the program's own
--- PASS: T/c (0.00s)
=== NAME  T/b
        b ends
=== NAME  T/a
        a ends
`
	r := rerun.Parse("T", output, 1)
	for test, want := range map[string]string{"T/a": "a begins\na goes on\na ends", "T/b": "b begins\nb ends"} {
		if got := r.FailuresOf(test); !slices.Equal(got, []string{want}) {
			t.Errorf("%s has said %q", test, got)
		}
	}
}

func TestAnIndentedVerdictIsNoPartOfTheLastMessage(t *testing.T) {
	const output = `=== CONT  T/a/b
    /x.go:1: the symptom
--- FAIL: T (0.00s)
    --- FAIL: T/a (0.00s)
        --- FAIL: T/a/b (0.00s)
`
	if complaint := objection(rerun.Parse("T", output, 1), []string{"the symptom"}, false); complaint != "" {
		t.Error(complaint)
	}
}
