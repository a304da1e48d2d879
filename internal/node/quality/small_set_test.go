package quality

import (
	"fmt"
	"testing"
)

func TestSwappedClassesAreNamedBesideASmallValidationSet(t *testing.T) {
	for _, items := range []int{0, 50, 100, 200, 400} {
		for _, fault := range []string{"swapped", "reversed"} {
			t.Run(fmt.Sprint(items, " items/", fault), func(t *testing.T) {
				t.Parallel()
				task := usualTask()
				task.ValidationItems = items
				honest := task.Honest(50, 0.6)
				model := reordered(task, honest, 1, 0)
				if fault == "reversed" {
					model = task.InFirstClass(mirrored(honest), honest)
				}
				n := newNetwork(t, task)
				n.publishHonest(5, 3)
				n.publish("clinic", model)
				n.wait(idleInterval + promised)
				if got := n.warnings(); got["clinic"] == nil {
					t.Errorf("the clinic is not named: %v", got)
				} else {
					t.Log(got["clinic"])
				}
			})
		}
	}
}
