package store

import "lanternpost/internal/message"

// account is what one side of a conversation holds.
type account struct {
	Bytes    int64 // against the quota
	Borrowed int64 // of those, from the shared reserve
}

type streamRecord struct {
	Expiry       message.Day // the end of a period, so that it does not date the stream
	Late, Banned bool        // Late means that it began while space was short
	Outlined     bool        // some key of its has an outline
	Lost         uint64      // messages that a restore took, by their source's word

	Sent, Received account // from the source, and for it
	Declared       int64   // what its unfinished uploads will cost when whole, but for those begun before format 4
	Entries        int64
	Newest         []indexed // the last of its entries, which are not in tableIndex

	Kept      uint64           // replies that the source's application has stored
	Inherited uint64           // replies from before format 4
	Dismissed uint64           // replies up to this one are deleted as soon as they are taken
	LastFile  message.Position // the last finished attachment: its number, and its ID
	Fences    fences

	Messages trail // their hashes
	Replies  trail // their tags, each with the digest of its key if it is from before format 4
	Keys     trail // the digests of the replies' keys, each with its reply's number
	Files    trail // the IDs of the uploads that have ended

	// Format 6 added these.
	Marks   streamMarks
	Answers streamAnswers

	Texts streamTexts // since format 7

	short bool // its form
}

// A message writes its streams' records four times, so from format 8 they have a short form. That begins with shortRecord,
// where the long one has a zero. Its numbers are varints, and it leaves out the texts' filter and most zeros.
const shortRecord = 1

// indexed is an entry as its stream knows it.
type indexed struct {
	Place Place
	indexRecord
}

type indexRecord struct{ Time int64 }

func (r *indexRecord) fields(c *codec) { numbers(c, &r.Time) }

func (r *streamRecord) fields(c *codec) {
	if c.reading {
		r.short = len(c.data) > 0 && c.data[0] == shortRecord
	}
	if c.short = r.short; r.short {
		c.byte(new(uint8(shortRecord)))
		defer func() { c.short = false }()
	}
	numbers(c, &r.Expiry)
	hasKeys, uploading, answered := r.Keys.Count > 0, r.Declared != 0, r.Inherited != r.Replies.Count
	fenced, marked := len(r.Fences.Latest) > 0, r.Marks.any() || r.Answers != streamAnswers{}
	c.flags(&r.Late, &r.Banned, &hasKeys, &uploading, &r.Outlined, &answered, &fenced, &marked)
	numbers(c, &r.Sent.Bytes, &r.Sent.Borrowed, &r.Received.Bytes, &r.Received.Borrowed, &r.Entries)
	numbers(c, &r.Lost, &r.Kept, &r.Dismissed)
	if numbers(c, &r.LastFile.Number); c.spells(r.LastFile.Hash != message.Hash{}) {
		c.array(r.LastFile.Hash[:])
		c.damaged = c.damaged || r.short && r.LastFile.Hash == message.Hash{}
	}
	r.Messages.fields(c, messageTrail)
	if c.spells(r.Replies.hasSecondHalves()) {
		r.Replies.fields(c, replyTrail)
		c.damaged = c.damaged || r.short && !r.Replies.hasSecondHalves()
	} else {
		r.Replies.firstHalves(c)
	}
	r.Files.fields(c, fileTrail)
	if hasKeys {
		r.Keys.fields(c, keyTrail)
		c.damaged = c.damaged || r.Keys.Count == 0
	}
	if uploading {
		numbers(c, &r.Declared)
		c.damaged = c.damaged || r.Declared == 0
	}
	if answered {
		numbers(c, &r.Inherited)
		c.damaged = c.damaged || r.Inherited == r.Replies.Count
	} else {
		r.Inherited = r.Replies.Count
	}
	if fenced {
		r.Fences.fields(c)
	}
	if marked {
		r.Marks.fields(c)
		r.Answers.fields(c)
		c.damaged = c.damaged || !r.Marks.any() && r.Answers == streamAnswers{}
	}
	list(c, &r.Newest, func(entry *indexed) {
		numbers(c, &entry.Place)
		numbers(c, &entry.Time)
	})
	if r.Texts.any() || c.reading && !c.ended() {
		r.Texts.fields(c)
		c.damaged = c.damaged || !r.Texts.any()
	}
}
