package sandbox

import (
	"bytes"
	"debug/elf"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// maxScriptSize is how much of a wrapper script is searched for programs.
const maxScriptSize = 16 << 10

var wordPattern = regexp.MustCompile(`[\pL\pN_./+@-]+`)

// listProgramPaths returns a program and its libraries' directories. For a script it adds the same of each
// program that the script names, but no other file.
func listProgramPaths(programPath string) []string {
	var paths programPaths
	paths.addProgram(programPath)
	return paths
}

type programPaths []string

func (p *programPaths) addProgram(path string) {
	path, err := filepath.EvalSymlinks(path)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil || slices.Contains(*p, path) {
		return
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Mode()&0o111 == 0 {
		return
	}
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	directory := filepath.Dir(path)
	if binary, err := elf.NewFile(file); err == nil {
		*p = append(append(*p, path), listLibraryPaths(binary, directory)...)
		return
	}
	script, _ := io.ReadAll(io.LimitReader(file, maxScriptSize)) // The kernel reports an unreadable program.
	if !bytes.HasPrefix(script, []byte("#!")) {
		return
	}
	*p = append(*p, path)
	for _, word := range slices.Compact(slices.Sorted(slices.Values(wordPattern.FindAllString(string(script), -1)))) {
		if found, err := exec.LookPath(word); err == nil {
			p.addProgram(found)
		}
		if _, relativePath, hasDirectory := strings.Cut(word, "/"); hasDirectory { // As in $(dirname "$0")/ffmpeg.
			p.addProgram(filepath.Join(directory, relativePath))
		}
	}
}

// listLibraryPaths returns the absolute entries of a binary's search path, and the libraries of its installation.
func listLibraryPaths(binary *elf.File, directory string) (paths []string) {
	if filepath.Base(directory) == "bin" {
		paths = append(paths, filepath.Join(directory, "../lib"), filepath.Join(directory, "../lib64"))
	}
	origin := strings.NewReplacer("$ORIGIN", directory, "${ORIGIN}", directory)
	for _, tag := range []elf.DynTag{elf.DT_RPATH, elf.DT_RUNPATH} {
		lists, _ := binary.DynString(tag) // The loader reports a malformed binary.
		paths = append(paths, filepath.SplitList(origin.Replace(strings.Join(lists, ":")))...)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return !filepath.IsAbs(path) })
}
