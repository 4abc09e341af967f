package primary

import (
	"context"
	"fmt"
)

var errPinnedPrimaryLost = fmt.Errorf("%w: the primary changed during the request", ErrNoPrimary)

// Pin identifies a selected primary. The zero value matches every primary.
type Pin struct{ epoch *epoch }

type pinKey struct{}

// PinPrimary returns a Pin for the current primary, without waiting for one.
func (p *Pool) PinPrimary() (Pin, error) {
	current, _, err := p.getEpoch()
	return Pin{current}, err
}

// BindContext returns a child of ctx with which the Pool sends nothing to another primary, and returns
// [ErrNoPrimary] instead. [Pool.Confirm] with that context therefore also covers the earlier reads with it.
func (pin Pin) BindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, pinKey{}, pin)
}

// verifyPin returns an error if ctx is bound to another primary than current.
func verifyPin(ctx context.Context, current *epoch) error {
	pin, _ := ctx.Value(pinKey{}).(Pin)
	if pin.epoch != nil && pin.epoch != current {
		return errPinnedPrimaryLost
	}
	return nil
}
