package client

import (
	"context"
	"sync"
	"time"
)

// minTransferBytesPerSecond is the rate above which a long message never times out. A server reads a request for at most two minutes.
const minTransferBytesPerSecond = 64 << 10

// transferDeadline is a deadline that each transferred byte extends. A timeout since the last byte
// would not do, because the kernel's buffers hide the progress of an upload's last megabytes.
type transferDeadline struct {
	mutex    sync.Mutex
	deadline time.Time
	timer    *time.Timer
}

// withTransferDeadline returns a context whose cause is context.DeadlineExceeded once the deadline has passed.
func withTransferDeadline(parent context.Context, timeout time.Duration) (context.Context, *transferDeadline, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	d := &transferDeadline{deadline: time.Now().Add(timeout), timer: time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })}
	return ctx, d, func() { d.timer.Stop(); cancel(nil) }
}

// Write extends the deadline by the time that content may take.
func (d *transferDeadline) Write(content []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deadline = d.deadline.Add(time.Duration(len(content)) * time.Second / minTransferBytesPerSecond)
	d.timer.Reset(time.Until(d.deadline))
	return len(content), nil
}
