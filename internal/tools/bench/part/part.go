// Package part runs one share of a load test under the direction of a coordinator. A channel's
// publisher, observers and viewers are all in one part, so one monotonic clock orders its history.
package part

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"

	"github.com/pocket-arena/sparecast/internal/tools/bench/audience"
	"github.com/pocket-arena/sparecast/internal/tools/bench/broadcaster"
	"github.com/pocket-arena/sparecast/internal/tools/bench/fleet"
	"github.com/pocket-arena/sparecast/internal/tools/bench/link"
	"github.com/pocket-arena/sparecast/internal/tools/bench/runclock"
	"github.com/pocket-arena/sparecast/internal/tools/checker"
	"github.com/pocket-arena/sparecast/internal/tools/history"
	"github.com/pocket-arena/sparecast/internal/tools/report"
	"github.com/pocket-arena/sparecast/internal/tools/scenario"
)

// Options holds what a part does not take from the coordinator: where its tokens go.
type Options struct {
	Servers               []string // Base URLs.
	AdminToken, JoinToken string
	TLSConfig             *tls.Config
	Dial                  link.DialFunc // Optional.
	DialFromWorker        link.DialFunc // Default: Dial.
	// HistoryDirectory, if set, receives the part's history file.
	HistoryDirectory string
}

// Serve executes a coordinator's calls until the connection or ctx ends. It fails unless the run finished.
func Serve(ctx context.Context, connection io.ReadWriteCloser, options Options) error {
	if len(options.Servers) == 0 || options.AdminToken == "" {
		return errors.New("part needs server addresses and an admin token")
	}
	p := &Part{options: options, clock: runclock.New()}
	p.ctx, p.stop = context.WithCancelCause(ctx)
	server := rpc.NewServer()
	if err := server.Register(p); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	server.ServeConn(watchedConnection{connection, p.stop})
	p.stopLoad()
	if p.isFinished {
		return p.release(ctx)
	}
	return errors.Join(fmt.Errorf("the run ended early: %w", context.Cause(p.ctx)), p.release(ctx))
}

// watchedConnection interrupts the calls in progress when the coordinator disconnects.
type watchedConnection struct {
	io.ReadWriteCloser
	onError context.CancelCauseFunc
}

func (c watchedConnection) Read(buffer []byte) (int, error) {
	count, err := c.ReadWriteCloser.Read(buffer)
	if err != nil {
		c.onError(fmt.Errorf("connection to the coordinator: %w", err))
	}
	return count, err
}

// Part is the receiver of the coordinator's calls.
type Part struct {
	options Options
	ctx     context.Context // Ends the load.
	stop    context.CancelCauseFunc
	clock   *runclock.Clock
	health  healthMonitor
	load    sync.WaitGroup

	// Prepare sets these fields.
	assignment  Assignment
	plan        *scenario.Plan
	checker     *checker.Checker
	accumulator *report.Accumulator
	historyFile *os.File
	history     *history.Writer
	recorder    history.Recorders
	activity    activityLog
	broadcaster *broadcaster.Broadcaster
	audience    *audience.Audience
	fleet       *fleet.Fleet
	channels    []*liveChannel

	isFinished bool
}

// Prepare creates the part's channels and connects its initial workers.
func (p *Part) Prepare(assignment Assignment, directory *ChannelDirectory) (err error) {
	if assignment.Version != ProtocolVersion {
		return fmt.Errorf("coordinator has protocol version %d and this part %d; use one build", assignment.Version, ProtocolVersion)
	}
	if p.options.JoinToken == "" && !assignment.ExternalWorkers {
		return errors.New("the scenario's workers need a join token")
	}
	p.assignment = assignment
	if p.plan, err = assignment.expandPlan(); err != nil {
		return err
	}
	limit := GetDescriptorLimit() // A simulated network needs none.
	if count := CountRequiredParts(p.plan, !assignment.ExternalWorkers, len(p.options.Servers), limit); count > assignment.Count && p.options.Dial == nil {
		return fmt.Errorf("a limit of %d descriptors per process needs at least %d parts, not %d", limit, count, assignment.Count)
	}
	if err := p.openRecorders(); err != nil {
		return err
	}
	if *directory, err = p.createChannels(); err != nil {
		return err
	}
	return p.prepareLoad()
}

func (p *Part) openRecorders() (err error) {
	var names []string
	var ladder []history.Rendition
	for _, rendition := range p.plan.Ladder {
		names = append(names, rendition.Name)
		ladder = append(ladder, history.Rendition{Name: rendition.Name})
	}
	// All sources of a scenario have one aspect ratio, so a rendition has one size in all of them.
	for _, c := range p.plan.Channels {
		for index, output := range c.Outputs {
			ladder[index].Width, ladder[index].Height = output.Width, output.Height
		}
	}
	if p.accumulator, err = report.NewAccumulator(report.Options{RenditionNames: names, Duration: p.plan.Duration}); err != nil {
		return err
	}
	if p.checker, err = checker.New(checker.Options{Ladder: ladder, ReconnectWindow: p.fetchReconnectWindow(), OnOutcome: p.accumulator.AddOutcome}); err != nil {
		return err
	}
	p.recorder = history.Recorders{p.checker, p.accumulator, &p.activity}
	if p.options.HistoryDirectory != "" {
		p.historyFile, err = os.Create(filepath.Join(p.options.HistoryDirectory, fmt.Sprintf("part-%d.history", p.assignment.Index)))
		if err != nil {
			return err
		}
		p.history = history.NewWriter(p.historyFile)
		p.recorder = append(p.recorder, p.history)
	}
	p.activity = activityLog{assignment: &p.assignment, clock: p.clock, recorder: p.recorder}
	p.activity.takeActivity()
	p.recorder.Record(history.Watermark{})
	return nil
}

// SetChannels tells the part where the channels of all parts are.
func (p *Part) SetChannels(directory ChannelDirectory, _ *Empty) error {
	p.activity.setDirectory(directory)
	return nil
}

// Start makes this instant time 0. The clocks of the parts differ by the latency of this call.
func (p *Part) Start(Empty, *Empty) error {
	p.clock.Start()
	return nil
}

// Exchange passes worker events between parts, and reports progress.
func (p *Part) Exchange(received WorkerEvents, progress *Progress) error {
	*progress = Progress{Activity: p.activity.exchange(received), Coverage: p.checker.GetProgress(), Errors: p.health.getHealth().Errors}
	return nil
}

// RecordFaults records faults that the coordinator is about to inject together, or has reverted.
func (p *Part) RecordFaults(faults []history.ServerFault, _ *Empty) error {
	if err := p.markOwnedChannels(faults); err != nil {
		return err
	}
	for _, fault := range faults {
		fault.Time = p.clock.Now()
		p.recorder.Record(fault)
	}
	for _, c := range p.channels {
		c.observer.NotifyFault()
	}
	return nil
}

// Stop ends the load. Only Exchange adds to the history afterwards.
func (p *Part) Stop(Empty, *Empty) error {
	p.stopLoad()
	return nil
}

// Finish completes the checks, and replies with a Result.
func (p *Part) Finish(_ Empty, reply *[]byte) (err error) {
	p.readRecordings()
	checked := p.checker.Finish() // It passes the last outcomes to the accumulator.
	*reply, err = json.Marshal(Result{Checked: checked, Totals: p.accumulator.GetTotals(), Health: p.health.getHealth()})
	p.isFinished = err == nil
	return err
}

func (p *Part) stopLoad() {
	p.stop(errors.New("the coordinator stopped the load"))
	p.load.Wait()
	if p.fleet != nil {
		p.fleet.Wait()
		p.audience.Close()
	}
}

// release saves the history and deletes the channels, also after an interrupted run.
func (p *Part) release(ctx context.Context) (err error) {
	if p.history != nil {
		err = errors.Join(p.history.Flush(), p.historyFile.Close())
	}
	if p.assignment.DeletesChannels {
		err = errors.Join(err, p.deleteChannels(context.WithoutCancel(ctx)))
	}
	return err
}
