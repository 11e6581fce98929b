//go:build libav

// The resident process. Go cannot fork once its runtime has started threads, so this loop runs before that, after the
// dynamic loader has linked the codec libraries. Only a job's process leaves it, and goes on to Go's main.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

// As resident.ServeArgument.
#define SERVE_ARGUMENT "serve-3"

enum { control_descriptor = STDIN_FILENO, pipe_count = 3, timer_slack_nanoseconds = 10000000 };

int is_job_process;

static void exit_with_error(const char *call) {
	perror(call);
	_exit(1);
}

// receive_pipes exits when the worker has closed the control socket.
static void receive_pipes(int pipes[pipe_count]) {
	char byte;
	struct iovec data = {.iov_base = &byte, .iov_len = 1};
	union {
		struct cmsghdr header;
		char buffer[CMSG_SPACE(pipe_count * sizeof(int))];
	} rights;
	struct msghdr message = {.msg_iov = &data, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
	ssize_t size;
	while ((size = recvmsg(control_descriptor, &message, 0)) < 0) {
		if (errno != EINTR) exit_with_error("recvmsg");
	}
	if (size == 0) _exit(0);
	if (CMSG_FIRSTHDR(&message) == NULL || rights.header.cmsg_len != CMSG_LEN(pipe_count * sizeof(int))) {
		errno = EBADMSG;
		exit_with_error("recvmsg");
	}
	memcpy(pipes, CMSG_DATA(&rights.header), pipe_count * sizeof(int));
}

static void write_number(int number) {
	if (write(control_descriptor, &number, sizeof number) < 0) exit_with_error("write");
}

// enter_job replaces the standard descriptors, and with them the control socket: a job cannot receive another's pipes.
static void enter_job(const int pipes[pipe_count], pid_t resident_id) {
	if (prctl(PR_SET_PDEATHSIG, SIGKILL) < 0 || getppid() != resident_id) _exit(1);
	for (int index = 0; index < pipe_count; index++) {
		if (dup2(pipes[index], index) < 0) exit_with_error("dup2");
		close(pipes[index]);
	}
	// Go's monitor thread wakes every 20 us after each long call into C. Nothing in a job needs a precise timer.
	if (prctl(PR_SET_TIMERSLACK, timer_slack_nanoseconds) < 0) exit_with_error("prctl");
	is_job_process = 1;
}

// glibc passes the command line to constructors.
__attribute__((constructor)) static void serve_jobs(int argument_count, char **arguments) {
	if (argument_count != 2 || strcmp(arguments[1], SERVE_ARGUMENT) != 0) return;
	for (pid_t resident_id = getpid();;) {
		int pipes[pipe_count], status;
		receive_pipes(pipes);
		pid_t job_id = fork();
		if (job_id < 0) exit_with_error("fork");
		if (job_id == 0) {
			enter_job(pipes, resident_id);
			return;
		}
		for (int index = 0; index < pipe_count; index++) close(pipes[index]);
		write_number(job_id);
		while (waitpid(job_id, &status, 0) < 0) {
			if (errno != EINTR) exit_with_error("waitpid");
		}
		write_number(status);
	}
}
