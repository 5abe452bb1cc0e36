package replica

import "net"

// Guests is as in mesh.Mesh.
func (h *Host) Guests() net.Listener { return h.mesh.Guests() }
