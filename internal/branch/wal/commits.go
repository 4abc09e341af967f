package wal

// The commit records of the transaction resource manager (xl_xact_commit).
const (
	transactionManager = 1
	infoOperationMask  = 0x70
	infoCommit         = 0x00
	infoCommitPrepared = 0x30
	infoHasFlags       = 0x80

	originMarker     = 253
	originHeaderSize = 3
	// commitFlagsOffset locates xl_xact_xinfo in the main data.
	commitFlagsOffset       = 8
	commitFlagApplyFeedback = 1 << 29
)

// HasRemoteApplyCommit reports whether pages, which begin at a page boundary, have the commit of a transaction with
// synchronous_commit = remote_apply. It skips a record whose flags are not on the page on which it starts.
func HasRemoteApplyCommit(pages []byte) bool {
	for ; len(pages) >= longPageHeaderSize; pages = pages[min(PageSize, len(pages)):] {
		page := pages[:min(PageSize, len(pages))]
		offset := getFirstRecordOffset(page)
		for offset+recordHeaderSize < uint64(len(page)) {
			length := uint64(byteOrder.Uint32(page[offset:]))
			if length <= recordHeaderSize {
				break
			}
			if isRemoteApplyCommit(page[offset:min(offset+length, uint64(len(page)))]) {
				return true
			}
			offset += alignLength(length)
		}
	}
	return false
}

// isRemoteApplyCommit takes the start of a record, which is longer than its header.
func isRemoteApplyCommit(record []byte) bool {
	info := record[recordInfoOffset]
	operation := info & infoOperationMask
	if record[recordManagerOffset] != transactionManager || info&infoHasFlags == 0 || (operation != infoCommit && operation != infoCommitPrepared) {
		return false
	}
	offset := recordHeaderSize
	if record[offset] == originMarker {
		offset += originHeaderSize
	}
	if offset < len(record) && record[offset] == longDataMarker {
		offset += longDataHeaderSize
	} else {
		offset += shortDataHeaderSize
	}
	offset += commitFlagsOffset
	return offset+4 <= len(record) && byteOrder.Uint32(record[offset:])&commitFlagApplyFeedback != 0
}
