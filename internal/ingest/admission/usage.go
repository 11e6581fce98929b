package admission

// Resource is something that a server can run out of.
type Resource int

// The use of a resource before firstQueueResource is proportional to the number of channels. The
// others are queues, which stay short until a bottleneck saturates, such as the network.
const (
	CPU Resource = iota
	HeapMemory
	DiskSpace
	WriteRate
	BufferMemory
	WriteLatency
	// CPUQueue is Pacer.GetCoreWait.
	CPUQueue
	// Bandwidth is 1 while renditions are shed because the cluster is saturated, which empties the queues.
	Bandwidth
	ResourceCount

	firstQueueResource = BufferMemory
)

func (r Resource) String() string {
	return [ResourceCount]string{"cpu", "heap_memory", "disk_space", "write_rate", "buffer_memory", "write_latency", "cpu_queue", "bandwidth"}[r]
}

// Usage holds the used share of each resource.
type Usage [ResourceCount]float64

func (u *Usage) add(other Usage, factor float64) {
	for resource, share := range other {
		u[resource] += factor * share
	}
}
