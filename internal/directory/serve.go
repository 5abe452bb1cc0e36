package directory

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	maxMirrorStreams = 4096
	// maxRequestAdditions is how many bytes a later program may put after its request for an update.
	maxRequestAdditions = 1 << 10
	// transferLimit bounds one fetch, on both sides.
	transferLimit = 2 * time.Minute
)

// The first byte of what a client writes to an entry. The entry closes a stream of a kind that it does not know.
const (
	wantUpdate uint8 = 1 // an updateRequest follows; the answer is the length of an update, and the update
	wantTime   uint8 = 2 // a nonce follows; see serveTime
	wantStems  uint8 = 3 // a stemRequest follows; the answer is a length, and those of the stems that the entry has
)

// takesLeap is a bit of the byte that may follow an updateRequest, in the same cell.
const takesLeap = 1

type updateRequest struct {
	Have       uint64
	HoldMillis uint32
}

// stemRequest is filled up with zeros.
type stemRequest [stemsAtOnce]consensus.StemName

// ServeMirror answers one client's fetch, and closes conn.
func (t *Tracker) ServeMirror(conn net.Conn) {
	defer conn.Close()
	defer t.mirroring.Add(-1)
	if t.mirroring.Add(1) > maxMirrorStreams || t.fixed {
		return
	}
	limit := time.AfterFunc(maxHold, func() { conn.Close() })
	defer limit.Stop()
	const longestRequest = 32
	asked := bufio.NewReaderSize(conn, longestRequest)
	read := func(into any) bool { return binary.Read(asked, binary.BigEndian, into) == nil }
	var (
		kind, abilities uint8
		request         updateRequest
		own             nonce
		names           stemRequest
	)
	switch {
	case !read(&kind):
	case kind == wantUpdate && read(&request):
		limit.Reset(transferLimit)
		leaps := asked.Buffered() > 0 && read(&abilities) && abilities&takesLeap != 0
		writeToClient(conn, t.answer(context.Background(), request.Have, time.Duration(request.HoldMillis)*time.Millisecond, leaps))
	case kind == wantStems && read(&names):
		limit.Reset(transferLimit)
		stems, _ := t.stems.find(names[:])
		writeToClient(conn, net.Buffers{nil, bytes.Join(stems, nil)}) // in one write, which is bulk
	case kind == wantTime && read(&own):
		_ = t.serveTime(conn, own) // the client asks another entry
	}
}

// writeToClient puts the length of the parts before them.
func writeToClient(conn net.Conn, parts net.Buffers) {
	parts[0] = append(binary.BigEndian.AppendUint32(nil, uint32(size(parts))), parts[0]...)
	if _, err := parts.WriteTo(conn); err == nil {
		_, _ = io.CopyN(io.Discard, conn, maxRequestAdditions+1) // the client closes first, so that nothing in flight is lost
	}
}

func size(parts net.Buffers) (total int) {
	for _, part := range parts {
		total += len(part)
	}
	return total
}

func writeBody(w http.ResponseWriter, parts net.Buffers) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(size(parts)))
	_, _ = parts.WriteTo(w)
}

// Routes adds what trackers ask of an authority: updates, stems, and the time under its signature.
func (t *Tracker) Routes(mux *http.ServeMux, authority *keys.Identity) {
	mux.HandleFunc("GET /v1/update", func(w http.ResponseWriter, r *http.Request) {
		have, _ := strconv.ParseUint(r.FormValue("have"), 10, 64)
		hold, _ := strconv.ParseUint(r.FormValue("hold_ms"), 10, 32)
		items := t.awaitNewer(r.Context(), have, time.Duration(hold)*time.Millisecond).since(have)
		writeBody(w, encodeUpdate(t.Now(), items))
	})
	mux.HandleFunc("GET /v1/stems", func(w http.ResponseWriter, r *http.Request) {
		var names stemRequest
		if err := binary.Read(hex.NewDecoder(strings.NewReader(r.FormValue("names"))), binary.BigEndian, &names); err != nil {
			http.Error(w, "names: "+err.Error(), http.StatusBadRequest)
			return
		}
		stems, _ := t.stems.find(names[:])
		writeBody(w, stems)
	})
	mux.HandleFunc("GET /v1/time", func(w http.ResponseWriter, r *http.Request) {
		message := timeMessage(t.Now().UnixNano(), r.FormValue("nonce"))
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(append(message[:8:8], authority.Sign(timePurpose, message)...))
	})
}
