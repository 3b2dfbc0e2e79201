package socket

const HoldReceipt = holdReceipt

// SeemBusy makes the next measure of the load a full one.
func (e *Endpoint) SeemBusy() { e.batcher.load.Count(1 << 30) }
