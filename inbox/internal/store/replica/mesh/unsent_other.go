//go:build !linux

package mesh

import "net"

func keepUnsentShort(net.Conn) {}
