//go:build linux

package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"syscall"

	"lanternpost/internal/lab/fault"
	"lanternpost/internal/lab/scenario"
)

var bridgeAddress = netip.AddrFrom4([4]byte{10, 0, 0, 1})

// Wire gives each host a network namespace, on one bridge. The caller must have
// network, mount and process namespaces of its own.
func (p *Plan) Wire() error {
	err := errors.Join(syscall.Mount("none", "/run", "tmpfs", 0, ""), syscall.Mount("proc", "/proc", "proc", 0, ""), ip(`link set lo up
		link add lan type bridge
		link set lan address 02:00:00:00:00:01 up
		addr add %s/16 dev lan`, bridgeAddress))
	for _, h := range p.Hosts {
		if err != nil {
			break
		}
		err = ip(`netns add %[1]s
			link add to-%[1]s type veth peer eth0 netns %[1]s
			link set to-%[1]s master lan up
			-n %[1]s addr add %[2]s/16 dev eth0
			-n %[1]s link set eth0 up
			-n %[1]s link set lo up`, h.Name, h.IP)
	}
	return err
}

// ip runs iproute2 commands, one a line.
func ip(format string, args ...any) error {
	for line := range strings.Lines(fmt.Sprintf(format, args...)) {
		if _, err := fault.Run(append([]string{"ip"}, strings.Fields(line)...)...); err != nil {
			return err
		}
	}
	return nil
}

// inside makes a command run in the host's namespace, if it has one.
func (h *Host) inside(command ...string) []string {
	if !h.plan.Alone() {
		return command
	}
	return append([]string{"ip", "netns", "exec", h.Name}, command...)
}

func (h *Host) setLink(f scenario.Fault) error {
	if f.Action == scenario.Cut {
		return ip("link set to-%s nomaster", h.Name)
	}
	return ip("link set to-%s master lan", h.Name)
}

// Sent returns the bytes that a host has put on the bridge, by the kernel's count.
func (h *Host) Sent() (bytes uint64, err error) {
	text, err := fault.Run(h.inside("cat", "/sys/class/net/eth0/statistics/tx_bytes")...)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(text, 10, 64)
}
