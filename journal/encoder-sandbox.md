# Confining the encoder without privileges or cgo

## Problem

FFmpeg parses strangers' video. A wrapper in its place read the token file and the worker's environment, inherited the lender's variables and changed the lender's files.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Namespaces, as bubblewrap uses | The shipped unit has `RestrictNamespaces`, and containers forbid them by default. |
| The worker runs itself again, which restricts itself and executes FFmpeg | Every job would start the whole binary, and every test binary would need the hook. |
| Restrict the whole worker (`go-landlock`) | The worker needs the network and the token. |
| Landlock alone | It does not govern `chmod`, times, keyrings or io_uring, and older versions govern no sockets or signals. |
| Seccomp alone | It cannot see paths, and the loader must open libraries. |
| **A disposable thread restricts itself with both, and starts the program** | Chosen. `Pdeathsig` already needed a locked thread per process. |

That thread is in the program's Landlock domain. So the worker is undumpable, the thread drops its capabilities, and the filter has no `ptrace` or `process_vm_readv`. The filter also [refuses signals to that thread](bugs/encoder-can-kill-its-worker.md).
`go-seccomp-bpf` supplies only the numbers of the calls. By reading, its assembler has no masked comparison and does not reload the call's number after a failed condition.

## Kernels that lack a mechanism

Without Landlock nothing protects the token file, so the worker exits and names `--ffmpeg-sandbox best-effort`. A warning would leave the default unsafe.
Before Landlock 3 the filter denies `O_TRUNC` without write access, and before 6 all signals. The tests apply the rules of versions 1 and 3 on a kernel with version 11.
The `@system-service` group of systemd 252 lacks Landlock's calls. Under that unit's filter, rebuilt with libseccomp, the worker exited with that message; with the new unit's it published renditions.

## Wrappers and drivers

A wrapper's text is searched for words that resolve to executables, and each gets its library directories. Granting the wrapper's directory would have exposed the files beside it.
The rules for hardware come from knowledge of the drivers, and **were not tested on a GPU**. Neither systemd itself nor Docker was run.

## Cost

`BenchmarkStart`, on 4 shared AMD EPYC vCPUs: starting `true` takes 1.0 ms, and 2.9 to 3.0 ms confined. A job is a process of seconds. Debian's FFmpeg 5.1 and conda-forge's work;
under `strace`, 5.1 was denied only four files that its libraries probe at the start.
