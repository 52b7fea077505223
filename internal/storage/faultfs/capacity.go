package faultfs

import "github.com/cockroachdb/pebble/v2/vfs"

// GetDiskUsage is supported only while Faults.CapacityBytes is set.
func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d := m.disk
	d.mutex.Lock()
	usage, isAttached := vfs.DiskUsage{TotalBytes: d.faults.CapacityBytes}, m == d.current
	d.mutex.Unlock()
	if usage.TotalBytes == 0 || !isAttached {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	for _, file := range d.ListFiles("/") {
		usage.UsedBytes += uint64(file.SizeBytes)
	}
	usage.AvailBytes = usage.TotalBytes - min(usage.UsedBytes, usage.TotalBytes)
	return usage, nil
}

// Preallocate extends the file, because only its size counts toward the capacity.
func (f *writableFile) Preallocate(offset, length int64) error {
	info, err := f.Stat()
	if err == nil && offset+length > info.Size() {
		_, err = f.WriteAt(make([]byte, offset+length-info.Size()), info.Size())
	}
	return err
}
