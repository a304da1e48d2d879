package wire

// PulseHeader on a request of uploads asks for pulses, and on the response says that the node sends them. A pulse is a
// line among the answers. It says that the node has the site's uploads and a majority, and is only busy.
// A request for a score may ask for them too. Its answer is then the last line, if any pulse was sent.
const PulseHeader = "Logitx-Pulse"

// The two pulses. The second also does for SlowHeader.
const (
	Pulse     = "{}\n"
	SlowPulse = `{"slow":true}` + "\n"
)

// WindowHeader on a request of uploads asks for the Window and GatherMs of an Answer.
const WindowHeader = "Logitx-Window"

// MaxWindow is the largest window that a node gives.
const MaxWindow = 512

// AgainHeader on a request of uploads says how many of its first frames have been sent before, with no final answer.
// A busy node admits up to MaxAgain of those sooner.
const (
	AgainHeader = "Logitx-Again"
	MaxAgain    = 64
)

// StandbyHeader on a request lets a node that runs out of connections close this one, until its next request.
const StandbyHeader = "Logitx-Standby"
