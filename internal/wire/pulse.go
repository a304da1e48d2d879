package wire

// PulseHeader on a request of uploads asks for pulses, and on the response says that the node sends them. A pulse is a
// line among the answers. It says that the node has the site's uploads and a majority, and is only busy.
const PulseHeader = "Logitx-Pulse"

// The two pulses. The second also does for SlowHeader.
const (
	Pulse     = "{}\n"
	SlowPulse = `{"slow":true}` + "\n"
)

// StandbyHeader on a request lets a node that runs out of connections close this one, until its next request.
const StandbyHeader = "Logitx-Standby"
