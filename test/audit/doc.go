// Package audit checks the documented promises from outside. Its clients and its checker are written
// from the documents, and import no product package except localcluster, which starts the processes.
//
// TestFaults records what publishers and viewers send and receive while servers and workers fail,
// and checks the record. TestVideo does so with FFmpeg, and decodes what was published.
// The tests named TestAPI*, TestLimits* and TestSecurity* check single
// requests. All of these need the flag -audit; "make audit" runs them.
package audit
