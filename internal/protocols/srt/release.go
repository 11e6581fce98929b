package srt

import (
	"cmp"
	"context"
	"reflect"
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/congestion"
	"github.com/datarhei/gosrt/packet"
)

// enlargeReadQueue gives gosrt's read queue the capacity of its receive buffer. It must precede the first read.
//
// gosrt moves all packets that are due to that queue at once, and discards those that do not fit, although it has
// acknowledged them. The fixed capacity of 1,024 overflows after a pause of the server: 1 s at 11 Mbit/s.
// TestPacketsThatAreDueTogetherAreAllRead fails if a new version lacks the fields.
func enlargeReadQueue(conn gosrt.Conn) {
	// gosrt writes to the queue only under its receiver's lock.
	lock := getField[sync.RWMutex](*getField[congestion.Receiver](conn, "recv"), "lock")
	lock.Lock()
	defer lock.Unlock()
	readQueue, enlarged := getField[chan packet.Packet](conn, "readQueue"), make(chan packet.Packet, maxHeldPackets)
	for len(*readQueue) > 0 {
		enlarged <- <-*readQueue
	}
	*readQueue = enlarged
}

// ReleasePackets passes the packets that have arrived to Read, without waiting for their latency or for
// retransmissions. It is for a connection that is about to close, at which gosrt discards what it holds.
//
// gosrt has no such operation and does not export its receiver, so this advances the receiver's clock
// through reflection. TestCleanEndDoesNotWaitForTheLatency fails if a new version lacks the fields.
func (c *Conn) ReleasePackets(ctx context.Context) {
	const (
		clockStep = 10 * time.Millisecond // That of gosrt.
		// margin is for timestamps that are ahead of their arrival.
		margin = 4500 * time.Millisecond
		// maxUnreadCount leaves room for one step in gosrt's read queue, which discards packets when it is full.
		maxUnreadCount = 64
	)
	fields := reflect.ValueOf(c.conn).Elem()
	advanceClock := (*getField[congestion.Receiver](c.conn, "recv")).Tick
	readQueue := fields.FieldByName("readQueue")
	statistics, maxLead := c.getStatistics(), c.GetLatency()+margin
	nowMicroseconds := fields.FieldByName("tsbpdTimeBase").Uint() + statistics.MsTimeStamp*1000

	// The timeout is for packets that gosrt counts and then discards.
	ctx, cancel := context.WithTimeout(ctx, maxLead)
	defer cancel()
	for lead := time.Duration(0); c.packetCount.Load() < statistics.Accumulated.PktRecvUnique && cmp.Or(ctx.Err(), c.receiveContext.Err()) == nil; {
		if lead < maxLead && readQueue.Len() <= maxUnreadCount {
			lead += clockStep
			advanceClock(nowMicroseconds + uint64(lead.Microseconds()))
		} else {
			time.Sleep(time.Millisecond)
		}
	}
}

// findOldestAcknowledgement returns when the oldest unanswered acknowledgement was sent, or the zero time. It needs
// gosrt's ackLock, under which that logs an answer. TestShutdownThatFollowsANewAnswerAfterAPauseIsACleanEnd fails if a
// new version lacks the fields.
func findOldestAcknowledgement(conn gosrt.Conn) (oldest time.Time) {
	field := reflect.ValueOf(conn).Elem().FieldByName("ackNumbers")
	record := reflect.New(field.Type().Elem())
	for records := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().MapRange(); records.Next(); {
		record.Elem().SetIterValue(records)
		if sendTime := *getField[time.Time](record.Interface(), "timestamp"); oldest.IsZero() || sendTime.Before(oldest) {
			oldest = sendTime
		}
	}
	return oldest
}

// getField returns the address of an unexported field. It panics unless the field exists and has type T.
func getField[T any](structPointer any, name string) *T {
	field := reflect.ValueOf(structPointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
