package node

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"lanternpost/lab/netem"
)

// joinTrunk maps the state of the node's trunk, which is a file beside the atlas. It returns nil if there is none.
func (n *node) joinTrunk() (*netem.Trunk, error) {
	trunk, shares := n.atlas.Trunks[n.Index]
	if !shares {
		return nil, nil
	}
	name := fmt.Sprintf("trunk-%.8x", sha256.Sum256([]byte(trunk.Name)))
	file, err := os.OpenFile(filepath.Join(filepath.Dir(n.Atlas), name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const size = unsafe.Sizeof(netem.TrunkState{})
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	inside := func(addr netip.AddrPort) bool {
		peer, listed := n.atlas.Hosts[addr]
		return listed && n.atlas.Trunks[int(peer)].Name == trunk.Name
	}
	return &netem.Trunk{State: (*netem.TrunkState)(unsafe.Pointer(&memory[0])), Buffer: trunk.Buffer, Inside: inside}, nil
}
