package exchange

// LetGo frees nearly all the memory of a state that is of no further use. Whoever still has a pointer to one of its
// exchanges, or to a Config, would otherwise keep every slot. Those pointers stay good for comparing, and a Config for reading.
func (s *State) LetGo() {
	for _, e := range s.Exchanges {
		clear(e.shards) // in place, since the exchange's objects from before a change of its settings share them
		e.due = nil
		e.windows = nil
	}
	s.changes = nil
	s.taken = nil
}
