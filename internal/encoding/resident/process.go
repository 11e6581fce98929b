package resident

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// process is a resident process. Only stop waits for it, so groupID stays valid until then.
type process struct {
	groupID   int
	control   *net.UnixConn
	log       LogTail
	startTime time.Time
	idleTimer *time.Timer // The pool's mutex guards it.
	wait      func() error
}

func (p *Pool) startProcess() (*process, error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	ownEnd, otherEnd := os.NewFile(uintptr(descriptors[0]), "control"), os.NewFile(uintptr(descriptors[1]), "control")
	defer ownEnd.Close()
	defer otherEnd.Close()
	control, err := net.FileConn(ownEnd)
	if err != nil {
		return nil, err
	}
	resident := &process{control: control.(*net.UnixConn), startTime: time.Now()}
	command := exec.Command(p.program, ServeArgument)
	command.Stdin, command.Stderr, command.WaitDelay = otherEnd, &resident.log, PipeCloseTimeout
	if resident.wait, err = p.start(command); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	resident.groupID = command.Process.Pid
	return resident, nil
}

func (p *process) startJob(pipes Pipes) (*os.Process, error) {
	rights := syscall.UnixRights(int(pipes.Input.Fd()), int(pipes.Output.Fd()), int(pipes.Log.Fd()))
	if _, _, err := p.control.WriteMsgUnix([]byte{0}, rights, nil); err != nil {
		return nil, err
	}
	var jobID int32
	if err := binary.Read(p.control, binary.NativeEndian, &jobID); err != nil {
		return nil, err
	}
	// The worker may signal more processes than the confined program, which therefore must not choose the target.
	if groupID, err := syscall.Getpgid(int(jobID)); jobID <= 0 || err == nil && groupID != p.groupID {
		return nil, fmt.Errorf("job has process ID %d, expected a member of process group %d", jobID, p.groupID)
	}
	return os.FindProcess(int(jobID))
}

// stop kills the process and its job. It always returns an error, which says how the process ended.
func (p *process) stop() error {
	_ = syscall.Kill(-p.groupID, syscall.SIGKILL) // It fails only if the group has ended.
	_ = p.control.Close()
	err := p.wait()
	if err == nil {
		err = errors.New("exit status 0")
	}
	return fmt.Errorf("%w; log: %q", err, p.log.GetText())
}
