package memory

import "runtime/metrics"

// Needed is how many bytes the runtime will hold when it next collects: the live heap, its garbage, stacks and overhead.
func Needed() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	sample := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	inUse, objects, goal := sample(0)-sample(1)-sample(2), sample(3), sample(4)
	return inUse + max(goal-objects, 0)
}
