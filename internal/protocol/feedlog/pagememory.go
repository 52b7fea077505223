package feedlog

import (
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

const (
	// maxScanBytes is the size at which the stores end the result of a scan. Its last record may exceed it.
	maxScanBytes = 4 << 20
	// shardQuotaDivisor gives the part of Config.PageQuota at which a shard starts no page, so that one whose scans hang does not stop the others.
	shardQuotaDivisor = 4
)

// pageMemory charges the pages in progress to Config.PageQuota (F6).
type pageMemory struct {
	// pageAccount is nil without a quota.
	pageAccount    *memory.Account
	totalPageBytes int64
	// The segments that this agent has written above largeSealTs have at most about maxSmallSealBytes.
	largeSealTs       hlc.Timestamp
	maxSmallSealBytes int
}

// Stop returns the memory of the pages in progress.
func (l *Log) Stop() {
	if l.pageAccount != nil {
		l.pageAccount.Close()
	}
}

// recordSealSize takes the size and the highest commitTs of one round of segments.
func (l *Log) recordSealSize(sizeBytes int, lastTs hlc.Timestamp) {
	if sizeBytes > 2*l.config.TargetRecordBytes {
		l.largeSealTs = max(l.largeSealTs, lastTs)
	} else {
		l.maxSmallSealBytes = max(l.maxSmallSealBytes, sizeBytes, minSegmentBytes)
	}
}

func (l *Log) isPageQuotaFull() bool {
	return l.pageAccount != nil && (l.pageAccount.IsFull() || l.totalPageBytes >= l.pageAccount.GetMaxBytes()/shardQuotaDivisor)
}

// TryReserveScan must succeed before the scan of GetNextScan starts. Only a page without segments is refused, so pages never wait for each other.
func (p *Page) TryReserveScan() bool {
	l := p.log
	//mutation:F6.pageQuota false
	if p.reserveBytes(p.sizeBytes); len(p.segments) == 0 && l.isPageQuotaFull() {
		return false
	}
	scanBytes := maxScanBytes
	if p.startTs > max(l.takeoverTs, l.largeSealTs) {
		scanBytes = min(scanBytes, p.nextScan.Limit*l.maxSmallSealBytes)
	}
	p.reserveBytes(p.sizeBytes + scanBytes)
	return true
}

// Release must follow the last use of p.
func (p *Page) Release() { p.reserveBytes(0) }

func (p *Page) reserveBytes(sizeBytes int) {
	changeBytes := int64(sizeBytes - p.reservedBytes)
	if l := p.log; l.pageAccount != nil && changeBytes != 0 {
		l.pageAccount.AddBytes(changeBytes)
		l.totalPageBytes, p.reservedBytes = l.totalPageBytes+changeBytes, sizeBytes
	}
}
