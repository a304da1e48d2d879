package exchange

import "github.com/lanternway/logitx/internal/wire"

// ErasedBeforeMs is a time after every erasure of a site and every deletion of an exchange, or 0 if there has been none.
// No node may keep a payload from before it that no receipt uses.
func (s *State) ErasedBeforeMs() (beforeMs uint64) {
	for _, e := range s.Exchanges {
		if e.Deleted && e.StartedMs == 0 { // it is not dated, so it may have been just now
			beforeMs = max(beforeMs, s.ClockMs+1)
		} else if e.Deleted {
			beforeMs = max(beforeMs, e.StartedMs)
		}
		for _, site := range e.Sites { // untested, since a wrong time frees nothing that is in use
			beforeMs = max(beforeMs, uint64(site.ReleasedBeforeS)*1000)
		}
	}
	return beforeMs
}

// dateDeletion is for a tombstone, at each step of the clock. It has no generations, so StartedMs is free for that.
func (e *Exchange) dateDeletion() {
	if e.StartedMs == 0 && e.state.Level >= wire.Level2 {
		e.StartedMs = e.state.ClockMs
		e.saveProgress()
	}
}

// Erases says whether a command asks for an erasure or a deletion.
func (c Command) Erases() bool {
	return c.AdminOp != nil && (c.AdminOp.Delete != nil || c.AdminOp.Amend != nil && c.AdminOp.Amend.Erase)
}
