//go:build linux

package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"syscall"

	"lanternpost/lab/fault"
	"lanternpost/lab/scenario"
)

var bridgeAddress = netip.AddrFrom4([4]byte{10, 0, 0, 1})

// Wire gives each host a network namespace, on one bridge. The caller must have
// network, mount and process namespaces of its own.
func (p *Plan) Wire() error {
	err := errors.Join(syscall.Mount("none", "/run", "tmpfs", 0, ""), syscall.Mount("proc", "/proc", "proc", 0, ""), ip(`link set lo up
		link add lan type bridge
		link set lan address 02:00:00:00:00:01 up
		addr add %s/16 dev lan`, bridgeAddress))
	if err == nil && p.Trunk > 0 {
		err = errors.Join(ip(`link add clients up type bridge
			link add trunk0 type veth peer trunk1
			link set trunk0 master lan up
			link set trunk1 master clients up`), limit(p.Trunk, "trunk0"), limit(p.Trunk, "trunk1"))
	}
	for _, h := range p.Hosts {
		if err != nil {
			break
		}
		err = ip(`netns add %[1]s
			link add to-%[1]s type veth peer eth0 netns %[1]s
			link set to-%[1]s master %[3]s up
			-n %[1]s addr add %[2]s/16 dev eth0
			-n %[1]s link set eth0 up
			-n %[1]s link set lo up`, h.Name, h.IP, h.bridge())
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
	return ip("link set to-%s master %s", h.Name, h.bridge())
}

func (h *Host) bridge() string {
	if h.plan.Trunk > 0 && (h.Role == Source || h.Role == Proxy) {
		return "clients"
	}
	return "lan"
}

// limit caps what a device sends, behind a queue of 100 ms.
func limit(mbit int, device string) error {
	_, err := fault.Run("tc", "qdisc", "add", "dev", device, "root", "tbf", "rate", fmt.Sprint(mbit, "mbit"), "burst", "16k", "latency", "100ms")
	return err
}

// Sent returns the bytes that a host has put on the bridge, by the kernel's count.
func (h *Host) Sent() (bytes uint64, err error) {
	text, err := fault.Run(h.inside("cat", "/sys/class/net/eth0/statistics/tx_bytes")...)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(text, 10, 64)
}
