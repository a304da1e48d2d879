package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// Isolate runs this program again in network and mount namespaces of its own, and exits as it does. In there, it returns.
// The namespaces of a run therefore vanish with it, and the machine's own network is never touched.
func Isolate() error {
	const mark = "CROSSCHECK_ISOLATED"
	if os.Getenv(mark) != "" {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), mark+"=1"), os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("making a network namespace, which takes root: %w", err)
	}
	cmd.Wait()
	os.Exit(cmd.ProcessState.ExitCode())
	return nil
}

// A network has a namespace for each node. Ours is the router between them, and clients always reach every node.
type network struct {
	holders []string // the ids of processes that keep the namespaces alive
	rules   []string
}

func address(node int) string { return fmt.Sprintf("10.200.%d.2", node) }

func newNetwork(nodes int) (*network, error) {
	n := new(network)
	err := errors.Join(run("ip", "link", "set", "lo", "up"), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	for node := 0; node < nodes && err == nil; node++ {
		holder := exec.Command("sleep", "infinity")
		holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
		if err := holder.Start(); err != nil {
			return n, err
		}
		n.holders = append(n.holders, fmt.Sprint(holder.Process.Pid))
		err = run("sh", "-ec", strings.NewReplacer("NODE", fmt.Sprint(node), "PID", n.holders[node]).Replace(`
			ip link add name toNODE mtu 9000 type veth peer name out mtu 9000 netns PID
			ip address add 10.200.NODE.1/24 dev toNODE
			ip link set toNODE up
			nsenter -t PID -n sh -ec 'ip link set lo up; ip address add 10.200.NODE.2/24 dev out; ip link set out up
				ip route add default via 10.200.NODE.1'`))
	}
	return n, err
}

func (n *network) command(node int, args ...string) *exec.Cmd {
	cmd := exec.Command("nsenter", append([]string{"-t", n.holders[node], "-n"}, args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// drop silently loses the packets from some nodes to others. Only narrows that, in the words of `ip rule`.
func (n *network) drop(from, to []int, only string) error {
	var commands string
	for _, a := range from {
		for _, b := range to {
			rule := fmt.Sprintf("priority 100 from %s to %s %s blackhole\n", address(a), address(b), only)
			if !slices.Contains(n.rules, rule) {
				n.rules, commands = append(n.rules, rule), commands+"rule add "+rule
			}
		}
	}
	return batch(commands)
}

func (n *network) heal() error {
	commands := strings.Repeat("rule delete priority 100\n", len(n.rules))
	n.rules = nil
	return batch(commands)
}

func batch(commands string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, out)
	}
	return nil
}
