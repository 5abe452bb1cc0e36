//go:build !unix

package inbox

import "net"

// hasHungUp leaves it to the HTTP server to notice.
func hasHungUp(net.Conn) bool { return false }
