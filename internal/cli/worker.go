package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pocket-arena/sparecast/internal/encoding/encoder"
	"github.com/pocket-arena/sparecast/internal/encoding/ffmpeg"
	"github.com/pocket-arena/sparecast/internal/encoding/resident"
	"github.com/pocket-arena/sparecast/internal/encoding/synthetic"
	"github.com/pocket-arena/sparecast/internal/platform/asynclog"
	"github.com/pocket-arena/sparecast/internal/platform/host"
	"github.com/pocket-arena/sparecast/internal/platform/resolver"
	"github.com/pocket-arena/sparecast/internal/worker"
)

const (
	joinTokenVariable = "SPARECAST_JOIN_TOKEN"
	idleCommandName   = "idle-encoder"
)

type workerFlags struct {
	servers         []string
	joinTokenFile   string
	caFile          string
	name            string
	slots           int
	gracePeriod     time.Duration
	allowPlaintext  bool
	isDedicated     bool
	residentEncoder string
	ffmpeg          ffmpeg.Options
	videoEncoder    atomic.Pointer[ffmpeg.Encoder] // Nil until a cluster has asked for one.
	idleProcess     synthetic.IdleProcess
}

func newWorkerCommand() *cobra.Command {
	var settings workerFlags
	command := &cobra.Command{
		Use:   "worker --server URL",
		Short: "Lend this machine's cores to a cluster",
		Long: "Encodes the jobs that the cluster assigns. The worker keeps no state and only dials out.\n" +
			"It reads the join token from --join-token-file or " + joinTokenVariable + ", and honours HTTPS_PROXY.\n" +
			"On SIGTERM, SIGINT or SIGHUP it finishes the jobs that fit into --grace-period and returns the others.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger, flush := asynclog.Start(command.ErrOrStderr(), func(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) })
			defer flush()
			return runWorker(command.Context(), &settings, logger)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&settings.servers, "server", nil, "base URL of a server or load balancer; repeat it or separate with commas")
	flags.StringVar(&settings.joinTokenFile, "join-token-file", "", "file that holds the join token (default: $"+joinTokenVariable+")")
	flags.StringVar(&settings.caFile, "ca-file", "", "PEM certificate of the cluster's authority (default: the system's authorities)")
	flags.StringVar(&settings.name, "name", "", "name in logs and segment records (default: the host name with a random suffix)")
	flags.IntVar(&settings.slots, "slots", 0, "number of cores to lend (default: all, within the memory limit)")
	flags.DurationVar(&settings.gracePeriod, "grace-period", 5*time.Second, "time between SIGTERM and the loss of the machine")
	flags.BoolVar(&settings.allowPlaintext, "allow-plaintext", false, "allow http:// addresses other than loopback, which exposes the join token")
	flags.StringVar(&settings.residentEncoder, "resident-encoder", "", "path of "+resident.ProgramName+", or "+residentEncoderOff+" for the FFmpeg program (default: beside this program, or on PATH)")
	flags.StringVar(&settings.ffmpeg.Program, "ffmpeg-program", ffmpeg.DefaultProgram, "path of FFmpeg 5.1 or later")
	flags.StringVar(&settings.ffmpeg.Codec, "ffmpeg-codec", ffmpeg.DefaultCodec, "FFmpeg's H.264 encoder, such as h264_nvenc")
	flags.IntVar(&settings.ffmpeg.Threads, "ffmpeg-threads", 0, "most threads of one encode (default: as the server assigns, at most 4)")
	flags.StringSliceVar(&settings.ffmpeg.InputArguments, "ffmpeg-input-args", nil, "comma-separated arguments before -i")
	flags.StringSliceVar(&settings.ffmpeg.OutputArguments, "ffmpeg-output-args", nil, "comma-separated output arguments, which override the built-in ones")
	flags.StringVar(&settings.ffmpeg.Filter, "ffmpeg-filter", "", "video filters after scaling, such as format=nv12,hwupload")
	addSandboxFlags(flags, &settings.ffmpeg.Sandbox)
	// Gains steady capacity on a loaded machine. Off because that machine's own work pays for it; see journal/guest-worker.md.
	flags.BoolVar(&settings.isDedicated, "dedicated", false, "encode at normal CPU priority, and keep all slots when the machine is busy")
	_ = command.MarkFlagRequired("server") // Fails only for an undefined flag.
	command.AddCommand(&cobra.Command{
		Use: idleCommandName, Short: "Compute for a worker's synthetic encoder", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return synthetic.ServeIdleProcess(os.Stdin, os.Stdout) },
	})
	command.AddCommand(newWorkerListCommand())
	return command
}

// runWorker treats the cancellation of ctx as a preemption notice.
func runWorker(ctx context.Context, settings *workerFlags, logger *slog.Logger) error {
	options, err := settings.buildOptions()
	if err != nil {
		return err
	}
	machine, err := host.Open()
	if err != nil {
		return err
	}
	budget := host.PlanBudget(machine.GetCores(), machine.ReadMemoryLimit(), settings.slots)
	settings.ffmpeg.SpareMemory = budget.ComputeSpareMemory(machine.ReadMemoryLimit())
	options.Slots, options.Logger = budget.Slots, logger.With("worker", options.Name)
	options.NewEncoder = func(cluster encoder.Settings) (encoder.Encoder, error) {
		return settings.newEncoder(ctx, cluster, options.Logger)
	}
	role, err := worker.New(options)
	if err != nil {
		return err
	}
	options.Logger.Info("worker started", "slots", budget.Slots, "cores", machine.GetCores(), "dedicated", settings.isDedicated)
	if !settings.isDedicated {
		if err := machine.LowerSessionPriority(); err != nil {
			options.Logger.Warn("brief work of other sessions competes with the encoders; start the worker with setsid or as a service", "error", err)
		}
		pauser := machine.NewPauser()
		settings.ffmpeg.AddIdleGroup = pauser.AddGroup
		go pauser.Run(ctx)
		go machine.GovernSlots(ctx, budget, func(slots int) {
			options.Logger.Info("host load changed", "slots", slots)
			role.SetSlots(slots)
		})
	}
	go settings.logStatusOnSignal(ctx, role, options.Logger)
	defer context.AfterFunc(ctx, func() {
		options.Logger.Info("stopping the worker", "reason", context.Cause(ctx))
		role.Preempt(settings.gracePeriod)
	})()
	return role.Run(context.WithoutCancel(ctx))
}

func (f *workerFlags) logStatusOnSignal(ctx context.Context, role *worker.Worker, logger *slog.Logger) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	defer signal.Stop(signals)
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
			totals := role.GetTotals()
			logger.Info("worker totals", "accepted_core_seconds", totals.AcceptedTime.Seconds(),
				"discarded_core_seconds", totals.DiscardedTime.Seconds(), "decoded_frames", totals.DecodedFrameCount)
			f.logVideoEncoder(logger)
		}
	}
}

func (f *workerFlags) buildOptions() (options worker.Options, err error) {
	transport, err := newTransport(f.servers, f.caFile, f.allowPlaintext)
	if err != nil {
		return options, err
	}
	options = worker.Options{
		Servers:     f.servers,
		Name:        f.name,
		Proxy:       transport.Proxy,
		TLSConfig:   transport.TLSClientConfig,
		OnServerURL: resolver.PrefetchHost,
	}
	if options.JoinToken, err = readCredential("join token", "--join-token-file", f.joinTokenFile, joinTokenVariable); err != nil {
		return options, err
	}
	if options.Name == "" {
		options.Name = generateWorkerName()
	}
	f.ffmpeg.KeepsPriority, f.ffmpeg.ResidentProgram = f.isDedicated, findResidentEncoder(f.residentEncoder)
	// This path still names the running binary after an upgrade has replaced its file.
	f.idleProcess.Command = []string{"/proc/self/exe", "worker", idleCommandName}
	return options, f.ffmpeg.Sandbox.Validate()
}

func (f *workerFlags) newEncoder(ctx context.Context, settings encoder.Settings, logger *slog.Logger) (encoder.Encoder, error) {
	switch {
	case settings.Kind == encoder.KindFFmpeg:
		return f.newVideoEncoder(ctx, settings, logger)
	case f.isDedicated:
		return synthetic.NewFromSettings(settings)
	}
	return f.idleProcess.NewEncoder(settings)
}

var hostLabelPattern = regexp.MustCompile(`[A-Za-z0-9][A-Za-z0-9-]{0,47}`)

func generateWorkerName() string {
	hostName, _ := os.Hostname() // The fallback below applies after an error.
	return fmt.Sprintf("%s-%06x", hostLabelPattern.FindString(hostName+".worker"), rand.N(1<<24))
}
