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
	// Bandwidth is 1 while renditions are shed because the cluster is saturated, which empties the queues.
	Bandwidth
	ResourceCount

	firstQueueResource = BufferMemory
)

func (r Resource) String() string {
	return [ResourceCount]string{"cpu", "heap_memory", "disk_space", "write_rate", "buffer_memory", "write_latency", "bandwidth"}[r]
}

// Usage holds the used share of each resource.
type Usage [ResourceCount]float64

// summarizeWindow takes means, and for a queue the minimum: only one that never drains is overload.
func summarizeWindow(window *[lagLength + windowLength]Sample) (usage Usage, channelCount float64) {
	copy(usage[firstQueueResource:], window[lagLength].Usage[firstQueueResource:])
	for index, sample := range window[lagLength:] {
		channelCount += float64(len(window[index].Channels)) / windowLength
		for resource := range ResourceCount {
			if resource < firstQueueResource {
				usage[resource] += sample.Usage[resource] / windowLength
			} else {
				usage[resource] = min(usage[resource], sample.Usage[resource])
			}
		}
	}
	usage[Bandwidth] = window[len(window)-1].Usage[Bandwidth]
	return usage, channelCount
}
