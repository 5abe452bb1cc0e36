package store

import "slices"

// Every process of a shared database records the replies' numbers, since after a restore the service may call any.
// They go only with their own commit's news: a mark for a commit that failed would make a number count as reused.

const marksInNotice = MaxAnnouncement / 24

func (m *numberMark) fields(c *codec) {
	numbers(c, &m.bucket)
	numbers(c, &m.name, &m.reply)
}

func numberNotices(marks []numberMark) (notices []notice) {
	for part := range slices.Chunk(marks, marksInNotice) {
		var c codec
		for _, mark := range part {
			mark.fields(&c)
		}
		notices = append(notices, notice{kind: noticeNumbers, text: c.data})
	}
	return notices
}

func marksOf(n notice) (marks []numberMark) {
	for c := (codec{data: n.text, reading: true}); len(c.data) > 0; {
		var mark numberMark
		if mark.fields(&c); c.damaged || mark.bucket < 0 || mark.bucket >= numberBuckets {
			break
		}
		marks = append(marks, mark)
	}
	return marks
}
