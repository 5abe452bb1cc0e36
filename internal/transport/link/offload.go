package link

// All in packets. A link starts with trustedOffload if its node's trains arrive, since most
// links carry too little to earn their own.
const (
	firstOffload, trustedOffload, mostOffload = 4, 256, 4096
	// offloadPenalty lets a link keep its credit through random loss, and not through lost trains.
	offloadPenalty = 16
	// retryOffload is how many packets must arrive singly to earn one more try.
	retryOffload = 1024
)

// offload is a link's credit for handing packets to the kernel in trains. A train can stay one message as far as a
// virtual machine's host, where a policer may drop every one. So each packet that arrives that way earns two more.
type offload struct {
	credit  float32
	started bool
}

// offloadRecord is the recent share of a node's packets in trains that have arrived.
type offloadRecord float32

func (r *offloadRecord) add(share offloadRecord) { *r += (share - *r) / 64 }

// take reports whether the next packet may join a train.
func (o *offload) take(node offloadRecord) bool {
	if !o.started {
		o.started, o.credit = true, firstOffload
		if node > 0.8 {
			o.credit = trustedOffload
		}
	}
	if o.credit < 1 {
		return false
	}
	o.credit--
	return true
}

func (o *offload) delivered(inTrain bool, node *offloadRecord) {
	if inTrain {
		o.credit = min(o.credit+2, mostOffload)
		node.add(1)
	} else {
		o.retry(1.0 / retryOffload)
	}
}

// retry gives a link that has little credit a part of one more try.
func (o *offload) retry(part float32) {
	if o.credit < firstOffload {
		o.credit += part
	}
}

func (o *offload) refund(inTrain bool) {
	if inTrain {
		o.credit++
	}
}

func (o *offload) lost(inTrain bool, node *offloadRecord) {
	if inTrain {
		o.credit = max(min(o.credit-offloadPenalty, o.credit*3/4), 0)
		node.add(0)
	}
}
