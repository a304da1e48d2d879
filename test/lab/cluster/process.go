package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/lanternway/logitx/internal/cli/local"
)

// A process is one run of a node, on this machine or in virtual time.
type process interface {
	Signal(os.Signal) error
	// done is closed once the process has ended, and exitError then says how.
	done() <-chan struct{}
	exitError() error
	// Failed is true of one that has ended with an error of its own, as opposed to a signal or success.
	Failed() bool
	usage() Usage
}

func hasEnded(p process) bool {
	select {
	case <-p.done():
		return true
	default:
		return false
	}
}

type realProcess struct{ *local.Process }

func startReal(n *node, l launch) (process, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	argument, err := json.Marshal(l)
	if err != nil {
		return nil, err
	}
	// A node that comes back is the same program, even if the file has been built anew meanwhile.
	cmd := exec.Command("/proc/self/exe", nodeCommand, string(argument))
	cmd.Args[0] = executable
	// A node is usually killed, and so would never report its races in its exit status.
	cmd.Env = append(os.Environ(), "GORACE=halt_on_error=1")
	if os.Getenv("GOMAXPROCS") == "" {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", n.cluster.options.coresPerNode()))
	}
	p, err := local.Start(cmd, n.logFile())
	if err != nil {
		return nil, err
	}
	return realProcess{p}, nil
}

func (p realProcess) done() <-chan struct{} { return p.Done }
func (p realProcess) exitError() error      { return p.Err }

func (p realProcess) usage() Usage {
	if p.Ended() {
		return finalUsage(p.State)
	}
	return liveUsage(p.Pid)
}
