package httpapi

// HedgeHeader is "true" in an upload that the publisher sends while another attempt is in progress.
const HedgeHeader = "Sparecast-Hedge"

// StartRevisionHeader dates a broadcast. A publisher copies it from the channel's timeline to the upload of index 0.
const StartRevisionHeader = "Sparecast-Start-Revision"

// WeightHeader is below 1 in the responses to publishers of a server that has less capacity than the others, and
// absent otherwise. It is the share of its publishers that should stay.
const WeightHeader = "Sparecast-Server-Weight"
