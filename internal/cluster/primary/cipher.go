package primary

import (
	"context"

	"github.com/pgland/pgland/internal/control/encryption"
)

// GetCipher returns the cipher for stored row values. Only the first call on each
// primary queries the database.
func (p *Pool) GetCipher(ctx context.Context) (*encryption.Cipher, error) {
	if cached := p.cipher.Load(); cached != nil {
		return cached, nil
	}
	loaded, err := encryption.LoadCipher(ctx, p)
	if err != nil {
		return nil, err
	}
	p.cipher.Store(loaded)
	return loaded, nil
}
