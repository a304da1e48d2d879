package cluster

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// clockScenes move the wall clocks of single nodes. They are played only when they are named.
var clockScenes = map[string]func(*scene){
	"clock-jumps":  (*scene).clockJumps,
	"clock-kill":   func(s *scene) { s.skewed(func() { s.crash(reboot) }) },
	"clock-wipe":   func(s *scene) { s.skewed(func() { s.crash(wipeReboot) }) },
	"clock-cut":    func(s *scene) { s.skewed(func() { s.cut(true, true) }) },
	"clock-trap":   func(s *scene) { s.skewed(func() { s.trap(rollbackReboot) }) },
	"clock-reboot": func(s *scene) { s.skewed(s.cleanRebootBesideDead) },
}

// skews are all within the days that docs/guides/install.md allows a clock to be wrong by.
var skews = []time.Duration{-47 * time.Hour, -time.Hour, -20 * time.Second, 20 * time.Second, time.Hour, 47 * time.Hour}

// clockJumps moves every clock again and again. That excuses nothing.
func (s *scene) clockJumps() {
	s.during(record.Fault{}, func() {
		for range 20 {
			s.scatterClocks()
			time.Sleep(time.Duration(s.random.IntN(1200)) * time.Millisecond)
		}
		s.setClocksRight()
	})
}

// skewed plays a fault while every clock is wrong. The nodes that it restarts find theirs wrong in another way.
func (s *scene) skewed(play func()) {
	s.scatterClocks()
	for _, n := range s.all() {
		s.skews[n] = skews[s.random.IntN(len(skews))]
	}
	play()
	s.awaitHealth()
	time.Sleep(short / 2)
	s.setClocksRight()
}

func (s *scene) scatterClocks() {
	for _, n := range s.all() {
		skew := skews[s.random.IntN(len(skews))]
		s.keep(s.setClock(n, skew))
		s.keep(s.checkClock(n, skew))
	}
}

func (s *scene) setClocksRight() {
	clear(s.skews)
	for _, n := range s.all() {
		s.keep(s.setClock(n, 0))
	}
}

// checkClock shows by the date of an answer that a clock has really moved.
func (c *Cluster) checkClock(node int, skew time.Duration) error {
	response, err := c.Admin.Do(node, "GET", "/healthz", nil)
	if err != nil {
		return err
	}
	response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err == nil && (time.Until(date)-skew).Abs() > 5*time.Second {
		err = fmt.Errorf("the clock of %s says %v, and should be off by %v", nodeName(node), date, skew)
	}
	return err
}

// setClock moves the wall clock of one process, and leaves its monotonic clock and the machine's alone.
// A Go program asks the time through a pointer into the kernel's vDSO. That is pointed at a few instructions,
// written into the unused end of the process's own copy of the vDSO, which add the skew.
func (c *Cluster) setClock(node int, skew time.Duration) error {
	pointer, err := clockPointer(c.binary)
	if err != nil {
		return err
	}
	pid := c.nodes[node].Process.Pid
	memory, original, err := openOnceStarted(pid, pointer)
	if err != nil {
		return err
	}
	defer memory.Close()
	c.signal([]int{node}, syscall.SIGSTOP)
	defer c.signal([]int{node}, syscall.SIGCONT)
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	before, _, _ := strings.Cut(string(maps), "[vdso]")
	var begin, end int64
	if _, unread := fmt.Sscanf(before[strings.LastIndex(before, "\n")+1:], "%x-%x", &begin, &end); unread != nil {
		return errors.Join(err, unread)
	}
	word := func(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }
	code := slices.Concat(
		[]byte{0x85, 0xff, 0x75, 0x17},                  // unless the wall clock is asked for, skip to the jump
		[]byte{0xb8, 0xe4, 0, 0, 0, 0x0f, 0x05},         // call clock_gettime
		[]byte{0x48, 0xb8}, word(int64(skew.Seconds())), // add the skew to its seconds
		[]byte{0x48, 0x01, 0x06, 0x31, 0xc0, 0xc3},
		[]byte{0x48, 0xb8}, word(original), []byte{0xff, 0xe0}, // jump to the kernel's own code
	)
	at := end - 64
	if original == at { // it has been moved before, and keeps its jump
		code = code[:len(code)-12]
	}
	_, err = memory.WriteAt(code, at)
	if err == nil {
		_, err = memory.WriteAt(word(at), pointer)
	}
	return err
}

func clockPointer(program string) (int64, error) {
	file, err := elf.Open(program)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	symbols, err := file.Symbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "runtime.vdsoClockgettimeSym" })
	if i < 0 || runtime.GOARCH != "amd64" {
		return 0, errors.Join(err, errors.New("moving a clock takes amd64, and a binary with its symbols"))
	}
	return int64(symbols[i].Value), nil
}

// openOnceStarted opens a process's memory as soon as its runtime has set a pointer, and gives that pointer's value.
func openOnceStarted(pid int, pointer int64) (*os.File, int64, error) {
	var err error
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Microsecond) {
		var memory *os.File
		if memory, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0); err != nil {
			continue
		}
		var value [8]byte
		if _, err = memory.ReadAt(value[:], pointer); err == nil && value != [8]byte{} {
			return memory, int64(binary.LittleEndian.Uint64(value[:])), nil
		}
		memory.Close()
	}
	return nil, 0, errors.Join(err, fmt.Errorf("process %d did not start", pid))
}
