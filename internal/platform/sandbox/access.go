package sandbox

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// The lists hold patterns for filepath.Glob or path.Match.
const (
	// systemPaths omit /usr/src, /usr/local/etc and /opt, where a machine's owner keeps other things than programs.
	systemPaths = `/bin /sbin /lib /lib32 /lib64 /usr/bin /usr/sbin /usr/lib /usr/lib32 /usr/lib64 /usr/libexec /usr/share
		/usr/local/bin /usr/local/lib /usr/local/lib64 /nix/store /gnu/store
		/etc/ld.so.cache /etc/ld.so.preload /etc/ld-musl-x86_64.path /etc/ld-musl-aarch64.path /etc/localtime /etc/fonts
		/dev/zero /dev/urandom /dev/random /proc/cpuinfo /proc/meminfo /proc/sys/crypto /sys/devices/system/cpu /sys/devices/system/node
		/sys/kernel/mm/transparent_hugepage`
	// Landlock still denies the memory, environment and descriptors of other processes under /proc.
	hardwarePaths   = "/sys /proc /etc/drirc /etc/libva.conf /etc/OpenCL /etc/vulkan /etc/nvidia /opt/intel /opt/amdgpu* /opt/rocm* /usr/local/cuda* /usr/local/nvidia"
	hardwareDevices = "/dev/dri /dev/nvidia* /dev/kfd /dev/dxg /dev/video* /dev/dma_heap /dev/mpp_service /dev/rga"

	systemVariables   = "PATH LD_LIBRARY_PATH LD_PRELOAD GLIBC_TUNABLES MALLOC_* LANG LC_* TZ"
	hardwareVariables = "LIBVA_* CUDA_VISIBLE_DEVICES CUDA_DEVICE_* CUDA_MODULE_LOADING NVD_* MFX_HOME ONEVPL_* INTEL_MEDIA_RUNTIME " +
		"MESA_* DRI_PRIME AMD_DEBUG VK_* OCL_ICD_*"
)

func (p Policy) selectEnvironment(environment []string) []string {
	patterns := slices.Concat(strings.Fields(systemVariables), p.Variables)
	if p.AllowsHardware {
		patterns = append(patterns, strings.Fields(hardwareVariables)...)
	}
	var selected []string
	for _, variable := range environment {
		name, _, _ := strings.Cut(variable, "=")
		if slices.ContainsFunc(patterns, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, name) // A malformed pattern matches nothing.
			return isMatch
		}) {
			selected = append(selected, variable)
		}
	}
	return selected
}

func (p Policy) listPathRules(programPath string) (rules []pathRule) {
	grant := func(access uint64, paths ...string) {
		for _, path := range paths {
			rules = append(rules, pathRule{path: path, access: access})
		}
	}
	grant(readAccess, slices.Concat(strings.Fields(systemPaths), listLibraryDirectories(), listProgramPaths(programPath), p.ReadablePaths)...)
	grant(writeAccess, append([]string{os.DevNull}, p.WritablePaths...)...)
	if p.AllowsHardware {
		grant(readAccess, slices.Concat(expandPatterns(hardwarePaths), listVariablePaths("LIBVA_DRIVERS_PATH", "ONEVPL_SEARCH_PATH"))...)
		grant(writeAccess, expandPatterns(hardwareDevices)...)
		// NVIDIA's driver names its threads through /proc. Root could change the kernel's settings there.
		if _, err := os.Stat("/dev/nvidiactl"); err == nil && os.Geteuid() != 0 {
			grant(writeAccess, "/proc")
		}
	}
	return rules
}

func expandPatterns(patterns string) (paths []string) {
	for pattern := range strings.FieldsSeq(patterns) {
		matches, _ := filepath.Glob(pattern) // It fails only for a malformed pattern.
		paths = append(paths, matches...)
	}
	return paths
}

// listVariablePaths omits relative paths, which would open the working directory.
func listVariablePaths(names ...string) (paths []string) {
	for _, name := range names {
		paths = append(paths, strings.FieldsFunc(os.Getenv(name), func(r rune) bool { return r == ':' || r == ' ' })...)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return !filepath.IsAbs(path) })
}

// listLibraryDirectories returns what this machine has added to the dynamic loader's search.
func listLibraryDirectories() []string {
	paths := listVariablePaths("LD_LIBRARY_PATH", "LD_PRELOAD")
	for _, configurationPath := range expandPatterns("/etc/ld.so.conf /etc/ld.so.conf.d/*.conf") {
		text, _ := os.ReadFile(configurationPath) // An unreadable file grants nothing.
		for line := range strings.Lines(string(text)) {
			if filepath.IsAbs(line) {
				paths = append(paths, strings.TrimSpace(line))
			}
		}
	}
	return paths
}
