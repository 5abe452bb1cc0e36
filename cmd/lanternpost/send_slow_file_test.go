package main

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lanterntest"
)

func TestAFileThatMovesWithinAChunkIsNotGivenUp(t *testing.T) {
	t.Parallel()
	network := lanterntest.New(t)
	p := newTips(t, network)
	key, behind, _ := strings.Cut(network.InboxAddress, "@")
	p.gate(key + "@" + testkit.Serve(t, func(exit *net.TCPConn) {
		const pieces = 64
		conn, err := net.Dial("tcp", behind)
		if err != nil {
			return
		}
		go p.pass(conn, exit)
		for ; err == nil; time.Sleep(slowTransfer / pieces) {
			_, err = io.CopyN(exit, conn, message.ChunkSize/pieces)
		}
	}))
	p.run("Saved", "send", "--to", p.address, "tip")
	file := inbox.Attachment{Name: "form", Size: message.ChunkSize}
	testkit.Must(p.inbox.ReplyFile(p.Context(), p.expect("tip"), file, bytes.NewReader(make([]byte, file.Size)), ""))
	p.run("Saved as", "replies", "--into", "got", "--timeout", (slowTransfer * 2 / 3).String())
}
