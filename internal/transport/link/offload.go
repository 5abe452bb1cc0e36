package link

const (
	firstOffload, mostOffload = 4, 4096 // packets
	// retryOffload is how many packets must arrive singly to earn one more try.
	retryOffload = 1024
)

// offload is the number of packets that a link may hand to the kernel in trains, less firstOffload.
// A train can stay one message as far as a virtual machine's host, where a policer may drop
// every one. So each packet that arrives that way earns two more, and a loss takes all away.
type offload float32

// take reports whether the next packet may join a train.
func (o *offload) take() bool {
	if *o+firstOffload < 1 {
		return false
	}
	*o--
	return true
}

func (o *offload) delivered(inTrain bool) {
	if inTrain {
		*o = min(*o+2, mostOffload)
	} else if *o < 0 {
		*o += 1.0 / retryOffload
	}
}

func (o *offload) lost(inTrain bool) {
	if inTrain {
		*o = -firstOffload
	}
}
