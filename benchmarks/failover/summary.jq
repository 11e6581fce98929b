# Summarizes a report of `sparecast bench` with one fault. source_ms is the slowest source before the fault, during it and after its end.
def get_slowest_source($from; $to): .timeline[$from:$to] | map(.source_publish_ms_max // 0) | max;
(.faults[0].time_seconds | floor) as $start
| "\($name) source_ms=\(get_slowest_source(12; $start - 1))/\(get_slowest_source($start - 1; $start + 10))/\(get_slowest_source($start + 10; null))"
  + " violations=\(.violation_counts // {} | add // 0) stall_s=\(.stall_seconds * 10 | round / 10)"
  + " lowest_gaps=\(.renditions[.rendition_names[0]] | .missed + .shed) slow_servers=\($slow_count)"
  + " capacity=\(.capacity_share * 100 | round / 100) lag_ms=\(.load_tool.lag_ms_max) \(.verdict)"
