//go:build !unix

package tcp

// Other systems keep the connection's own Read and Write.
type transfers struct{}

func (*Conn) init() {}
