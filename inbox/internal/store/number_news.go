package store

import "slices"

// Every process of a shared database records the replies' numbers, since after a restore the service may call any.
// They go only with their own commit's news: a mark for a commit that failed would make a number count as reused.

const marksInNotice = MaxAnnouncement / 40

func (r *replyMark) fields(c *codec) {
	c.flags(&r.fetched, &r.kept, &r.withdrawn)
	c.array(r.stream[:])
	numbers(c, &r.number)
	numbers(c, &r.reply, &r.key)
}

func numberNotices(marks []replyMark) (notices []notice) {
	for part := range slices.Chunk(marks, marksInNotice) {
		var c codec
		for _, mark := range part {
			mark.fields(&c)
		}
		notices = append(notices, notice{kind: noticeNumbers, text: c.data})
	}
	return notices
}

func marksOf(n notice) (marks []replyMark) {
	for c := (codec{data: n.text, reading: true}); len(c.data) > 0; {
		var mark replyMark
		if mark.fields(&c); c.damaged {
			break
		}
		marks = append(marks, mark)
	}
	return marks
}
