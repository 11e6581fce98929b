# Parts

To be completed with the measurements.
