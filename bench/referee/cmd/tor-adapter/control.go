package main

import (
	"fmt"
	"net"
	"net/textproto"
	"strings"
	"time"
)

const controlSocket = "control"

// getInfo asks a client's control socket for one key, and returns the value's lines.
func getInfo(d *node, key string) ([]string, error) {
	socket, err := net.Dial("unix", d.path(controlSocket))
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(10 * time.Second))
	conn := textproto.NewConn(socket)
	if err := conn.PrintfLine("AUTHENTICATE\r\nGETINFO %s", key); err != nil {
		return nil, err
	}
	if _, _, err := conn.ReadCodeLine(250); err != nil {
		return nil, err
	}
	line, err := conn.ReadLine()
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(line, "250+") {
		return conn.ReadDotLines()
	}
	if value, ok := strings.CutPrefix(line, "250-"+key+"="); ok {
		return []string{value}, nil
	}
	return nil, fmt.Errorf("GETINFO %s: %s", key, line)
}
