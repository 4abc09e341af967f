package changefeed

import (
	"bytes"
	"encoding/binary"
)

// reader consumes the big-endian fields of one message without copying. Past
// the end of the data it returns zero values and sets isInvalid.
type reader struct {
	data      []byte
	isInvalid bool
}

func (r *reader) readBytes(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.data, r.isInvalid = nil, true
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

func (r *reader) readUint8() uint8 {
	if field := r.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (r *reader) readUint16() uint16 {
	if field := r.readBytes(2); field != nil {
		return binary.BigEndian.Uint16(field)
	}
	return 0
}

func (r *reader) readUint32() uint32 {
	if field := r.readBytes(4); field != nil {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

func (r *reader) readUint64() uint64 {
	if field := r.readBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

// readCountedBytes reads a 32-bit length and that many bytes.
func (r *reader) readCountedBytes() []byte { return r.readBytes(int(r.readUint32())) }

// readCString reads a null-terminated string and drops the terminator.
func (r *reader) readCString() []byte {
	field := r.readBytes(bytes.IndexByte(r.data, 0))
	r.readBytes(1)
	return field
}
