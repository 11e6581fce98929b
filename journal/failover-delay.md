# The delay of a source through a failure
