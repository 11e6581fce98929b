package httpapi

// HedgeHeader is "true" in an upload that the publisher sends while another attempt is in progress.
const HedgeHeader = "Sparecast-Hedge"
